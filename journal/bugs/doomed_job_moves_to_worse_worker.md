# A job that seems sure to be late moves to workers that stall more (open)

**Found by** an independent test of [the fix for links with jitter](jitter_keeps_job.md) (by a model), which caused it.

**How it shows.** A prompt of 250,000 tokens is on a worker that has half of the time for 7 s. Both other workers keep pausing. The job moves twice, and was refused in 4 runs of 5. Before that fix it stayed, and was answered.

**Cause** (from reading). The router takes the shortage to last, and an idle worker's pace to be true although its probes stall. The second move can go to a third worker in place of the first.

**Why the fix stays.** This needs three stalling workers, and the old bug one. With a worse shortage and one stalling neighbour, the fix turns 3 refusals of 4 into none.

**Not tried.** Letting a job that has gambled once go only back.

**Test.** `test_a_prompt_stays_through_a_passing_shortage_if_the_other_workers_stall` in `tests/test_moves.py`. It is expected to fail, but may pass.
