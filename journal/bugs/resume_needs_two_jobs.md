# A stream that nearly filled its worker could not be resumed

**Found by** an independent test (by a model).

**How it showed.** A Responses stream with a prompt of 15,500 tokens, on one idle worker of 1,000 blocks, was refused at
every attempt to resume it.

**Cause.** Resuming such a stream takes two jobs on the same blocks. The first reached into the memory that is kept for
quiet tenants, and the second was refused for that, though it added no block.

**Fix.** A job that pins nothing new takes nothing from the reserve, so the reserve does not bar it. A prompt that is
larger than the whole memory is still served only alone, or a crowd could keep a worker over its limit for ever.

**Tests.** `a_job_needs_room_only_for_the_blocks_that_no_other_has_pinned` in `worker/tests/waits.rs`.

**Cost.** None.
