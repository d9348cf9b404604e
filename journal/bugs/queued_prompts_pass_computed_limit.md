# Prompts that queue for over a minute pass the limit on computed tokens (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** A batch tenant had `max_wait_s = 600` and a limit of 30,000 computed tokens a minute. It sent a prompt every 63 s during a shortage, at whose end 87,000 tokens were computed within 6 s. That could be ten times the limit.

**Cause.** The estimate is dated at the request's arrival, and expires while it waits. `Permit::charge` then adds only the difference, which is 0. Only estimates of output are moved on (`quota/unsent.rs`).

**A fix that the cause suggests,** not tried. Move a prompt's estimate on until it is computed, as is done for output.

**Test.** `test_a_prompt_that_has_queued_for_a_minute_counts_from_when_it_is_computed`, which is expected to fail.
