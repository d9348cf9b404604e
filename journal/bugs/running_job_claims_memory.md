# A job that had its memory claimed it again

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** A prompt that held 56% of the only worker lagged. Tiny requests then waited 2 s, beside 44% of free memory.

**Cause.** Its search for a faster worker found none with room, and so made [a claim](long_prompt_starved_of_memory.md).

**Fix.** A request that has a worker makes no claim.

**Test.** `a_job_that_has_a_worker_claims_no_memory` in `routing/tests/waits.rs`.

**Cost.** None.
