# A purge put an error after the end of an engine's stream

**Found by** an independent check of recorded requests (by a model).

**How it showed.** While a tenant was being purged, 3% of its streams had the whole answer, `[DONE]` and then `event: error`.

**Cause.** After the last piece the router asked for another, and first looked whether the tenant had been removed.

**Fix.** A stream ends with its last piece.

**Cost.** One flag for each relayed stream, checked at each piece. It was timed only [together with the other fixes](../cost-of-fixes.md).

**Test.** `test_a_purge_puts_no_error_after_the_end_of_an_engines_stream`.
