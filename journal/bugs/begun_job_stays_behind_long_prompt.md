# A batch job that had begun was refused beside an idle worker

**Found by** an independent test of the fixes (by a model).

**How it showed.** An interactive prompt of 10 s came to the job's worker. The job got 429 after 9.3 s, while another
worker idled.

**Cause.** [The fix for jobs that hopped in an overload](overload_moves_half_computed_jobs.md) kept every job that had
begun in place behind ordinary requests.

**Fix.** That now holds only for the long jobs of a blamed tenant, which were the ones that hopped.

**Test.** `test_a_batch_job_that_has_begun_leaves_a_worker_that_a_long_prompt_takes` in `tests/routing/test_moves.py`.

**Cost.** What a batch job had computed is read from the store, or computed again by a worker that was nearly idle.
