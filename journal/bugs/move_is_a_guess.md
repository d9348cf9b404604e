# A long prompt is refused when all workers have trouble in turn (open)

**Found by** an independent test of waits (by a model), as a lead. It repeats, and 9bb35fe showed it in its one run.

**How it shows.** Four streams of 65,000 tokens go to three workers. One freezes for 5.9 s, the next for 4 s soon after, and the third gets 41% of the time and then 21%. One request got 429 in 7 of the tester's 9 runs, and in 2 of 3 later ones.
No stream that had begun was cut, and the refusal is safe to send again.

**Cause** (from reading). No worker is sound throughout. A job moves by what workers have done so far, and each move costs time. Whether some other sequence of moves would have been in time was not shown.

**Fix.** None was tried at first. A worker that is about to freeze, and an idle one that is short of CPU, look like sound ones. So the same reports can call for a move in one history and for staying in another.
Only running a job on several workers at once would need no guess, and that [was rejected](lost_bet_shuns_sound_worker.md).

**Test.** `test_long_prompts_outlast_trouble_at_each_of_three_workers_in_turn` in `tests/overload/test_open_waits.py` shows it.

**Narrowed** by [racing a second try](../hedging.md), and first taken for closed after four passes. The last of the four prompts was then refused in 2 of 11 runs, against 9 of 12 before. Those two were not traced, and the test is again expected to fail.

It later failed in one run of 86, on a crowded machine.

**Tried.** A job that had lost one worker left the next after 1 s of silence, and not 2 s. With five freezes in turn, it was still refused in six runs of six.

**Given up,** since no rule for moving can close it. A worker that will freeze gives the same reports as a sound one until it does, and its silence takes time to show.
So for any limits on that time and on the workers that race, enough freezes in turn use up the ten seconds. Only giving every job to every worker would avoid that.
`test_a_prompt_outlasts_workers_that_each_freeze_once_they_have_begun_it` in `tests/overload/test_open_fairness.py` has five such freezes, and always fails.
