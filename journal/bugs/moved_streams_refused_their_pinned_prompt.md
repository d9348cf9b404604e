# Moved streams were cut by a worker that had their whole prompt pinned

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** Four streams on one prompt lost their worker. The only other had too little free memory for the
prompt. One moved and finished, and three ended in an error after 9.3 s, though they needed no further block.

**Cause.** An accepted answer was let in while the memory was not full, whatever it needed. The first took the worker
past its limit, and after that even a need of nothing had no room.

**Fix.** An accepted answer that adds no block always has the memory. One that needs blocks of its own still waits until
the worker is below its limit.

**Test.** `accepted_answers_share_a_pinned_prompt_that_has_overfilled_the_memory` in `worker/tests/waits.rs`.

**Cost.** A worker stays past its limit until the last of those streams ends. It goes no further past it.
