# After a vain move, a prompt that will be late shuns a sound worker (open)

**Found by** an independent test of [the fix for a second bet](doomed_job_moves_to_worse_worker.md) (by a model), which caused it. 9bb35fe does not have it.

**How it shows.** A prompt of 260,000 tokens leaves a worker with half of the time for one with a tenth. A third is sound, but its round trip is 0 and 0.26 s in turn. The job never tries it, and got 429 in 4 runs of 4.
It also did in 3 of 4 when the first worker froze after the job had left, and once without jitter when the job was only just late on the second and the first was killed.

**Cause.** A worker that may stall must claim three times the pace of the one that the job left, whether or not that one is of any use.

**Why the fix stays.** Both bugs need trouble at three workers. To the router, a link with jitter looks like a worker that stalls, and a lasting shortage like one that is about to pass.

**Not tried.** Asking for that pace only while the worker that was left is alive and would keep the deadline.

**Test.** `a_prompt_that_is_sure_to_be_late_on_both_its_workers_tries_a_third_that_may_stall`, which is expected to fail.
