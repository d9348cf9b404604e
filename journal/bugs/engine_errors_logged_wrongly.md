# An engine's errors were logged with no cause, or as a token

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** A 400 or 500 at OpenAI's endpoints had a null `cause`, and a stream's error event was charged as output.

**Cause.** A relayed response was recorded by its status alone, and every line of data was counted.

**Fix.** A relayed error gets the cause that a translated one has, and counting stops at the error event.

**Test.** `test_an_engines_error_is_logged_with_its_cause_and_as_no_token` in `tests/tenants/test_accounts.py`.

**Cost.** None.
