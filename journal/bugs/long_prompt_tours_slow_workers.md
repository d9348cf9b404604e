# A long prompt toured an idle fleet of equally slow workers, and was refused

**Found by** a run of the earlier cases (by a model), in which the priming prompt of `hot_prompt_stays_on_one_worker` was refused, and nearly all of `crowd_freezes_worker`'s.

**How it showed.** On the full profile, on cores that could not keep its pace, one prompt of 260,001 tokens went from worker to worker and got 429 after 18 to 21 s. 9bb35fe usually answered.

**Cause.** There were two.

- An idle worker reports its full pace, so every other worker looked faster. The job moved each time that it had lost a second, and each move took a copy out of its deadline. 9bb35fe toured too, with less to lose.
- The stand-in's inner loop used `map` and `from_fn` on arrays. Without link-time optimisation their closures were not inlined, and the cost changed with unrelated code. On one busy machine 90,000 tokens took 9.6 to 11.7 s of CPU, against 7.7 to 9.1 s under 9bb35fe and a nominal 6 s. Below 65% of the pace the largest prompt is late even if it stays.

**Fix.** A prompt that has left one slow worker moves on only if it would lose a quarter more than it has left, its own compute aside, and can be copied in time. The loop has no closures, and takes 8.1 to 8.3 s there.

**Tests.** `test_a_long_prompt_does_not_tour_workers_that_are_all_slow` in `tests/routing/test_moves.py`, and `a_prompt_that_has_moved_in_vain_moves_on_only_if_it_would_be_late`.
`test_a_prompt_moves_on_from_a_second_starved_worker` guards the other side. No test times the loop, and the model's vectors check its result.

**Rejected.** Holding the first move to the same rule. A prompt would then stay on the one slow worker of a sound fleet, and have no time left if that grew worse or its answer were long.

**Cost.** A prompt whose second worker is slow too stays there, although a third may be sound, while it is not sure to be late. If it is only just late, it may be refused. The rule [leaves out long unstreamed answers](second_slow_worker_keeps_answer.md), whose prompts still tour as under 9bb35fe.

**What is left.** The first move is still made in vain. Time that a slow core loses counts as waiting, so a fleet at under two thirds of its pace refuses the largest prompts, as 9bb35fe did. Give such a fleet a lower `--speed`.

These rules, and their costs, have since been [replaced](lost_bet_shuns_sound_worker.md). The tests remain.
