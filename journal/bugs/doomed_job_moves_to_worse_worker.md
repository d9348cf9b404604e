# A job that seemed sure to be late moved to workers that stall more

**Found by** an independent test of [the fix for links with jitter](jitter_keeps_job.md) (by a model), which caused it.

**How it showed.** A prompt of 250,000 tokens was on a worker that had half of the time for 7 s. Both other workers kept pausing. The job moved twice, and was refused in 4 runs of 6.

**Cause.** The router took the shortage to last, and an idle worker's pace to be true although its probes stalled. So the second move went to a third worker in place of the first.

**Fix.** A prompt that [has moved in vain](long_prompt_tours_slow_workers.md) bets on another worker that may stall only if that claims three times the pace of the one that it left. Otherwise it goes back. It was then answered in 14 runs of 14.

**What failed.** Allowing a second bet once half of the time was gone. The first bet alone can take that long, and 2 runs of 6 were refused.

**Rejected.** Putting the first bet off. Where the shortage lasts, the job needs that time on a neighbour that stalls a little.

**Tests.** `test_a_prompt_stays_through_a_passing_shortage_if_the_other_workers_stall` in `tests/routing/test_moves.py`, and `a_prompt_that_has_moved_in_vain_prefers_a_mild_shortage_to_a_worker_that_may_stall`.

**Cost.** The first bet still costs up to 4.5 s. If a mild shortage lasts and that bet is lost, the job [does not try a third worker](lost_bet_shuns_sound_worker.md) whose link merely has jitter.

These rules, and their costs, have since been [replaced](lost_bet_shuns_sound_worker.md). The tests remain.
