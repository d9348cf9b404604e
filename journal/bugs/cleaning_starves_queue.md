# Cleaning starved the queue, so a clean stop lost writes

**Found by** an independent test for lost data (by a model).

**How it showed.** A store restarted with a smaller size on a slow disk. Blocks that were 2 s old at SIGTERM were gone afterwards.

**Cause.** Nothing was written until every segment had been tidied, even once the store was stopping.

**Fix.** Each turn writes a batch and then takes one step of cleaning. Writes wait only if the files are half a segment past the allowance and not shrinking. A store that is stopping cleans only if the disk is full.

**Test.** `the_queue_is_written_while_a_store_that_has_shrunk_is_still_being_cleaned` in `crates/server/src/store/tests/losses.rs`.

**Cost.** At a stop, the queue may take the files past the allowance until the next start.
