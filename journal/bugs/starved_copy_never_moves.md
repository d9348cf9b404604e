# A job that was copying stayed on a starved worker

**Found by** an independent test of the fixes (by a model).

**How it showed.** A worker got a fifteenth of the time while it copied a long prompt, which was refused beside an idle one.

**Cause.** Only the compute lane measured the time lost for want of CPU.

**Fix.** While the lane is free the inbound link measures it, and a lagging job's estimate includes its copy.

**Test.** `test_a_job_leaves_a_starved_worker_while_it_copies` in `tests/routing/test_moves.py`.

**Cost.** None seen.
