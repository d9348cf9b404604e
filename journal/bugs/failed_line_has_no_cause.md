# A failed stream's line had no cause

**Found by** an independent check of clients' records under faults (by a model).

**How it showed.** The log said `failed` with a null cause.

**Cause.** Only refusals set it.

**Fix.** A stream's error sets it too.

**Test.** `test_a_stream_that_fails_is_logged_with_its_cause` in `tests/tenants/test_accounts.py`.

**Cost.** None.
