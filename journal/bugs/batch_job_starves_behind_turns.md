# A batch job was refused behind one session's turns, beside an idle worker

**Found by** an independent test of the fixes (by a model).

**How it showed.** Turns of 1.3 s came one after another to the job's worker, and it got only the gaps.

**Cause.** A job counted as overtaken only with 2 s of more urgent work queued at one moment.

**Fix.** The time for which such work has had the lane counts too, as long as there is any left before it.

**Test.** `test_a_batch_job_leaves_a_worker_that_one_session_keeps_busy` in `tests/routing/test_moves.py`.

**Cost.** A search every 0.5 s for each such job.
