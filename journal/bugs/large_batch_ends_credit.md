# One batch of events over 32 MiB ended credit

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** No prompt earned credit after it, until 10,000 more batches had pushed it out of the engine's buffer.

**Cause.** The replay failed at the same limit as the live stream, so the mirror never learned of a loss and asked for that batch again.

**Fix.** A replay keeps the first 32 bytes of such a frame and skips the rest. The mirror finds the batch unreadable, changes its salts and goes on after it. Those bytes
hold the batch's time, so it still shows a restart.

**Test.** `test_credit_goes_on_after_a_batch_that_is_too_large_to_read`.

**Cost.** The engine builds its cache again, as after any loss. Probes fetch the large batch until another follows it.
