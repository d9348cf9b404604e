# A file's first limit was given once at each router

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** A busy tenant that was given a limit of 5 got up to 20.

**Cause.** Routers linked only while the file had a limit, so each judged alone until its next tick.

**Fix.** Routers that have a tenants file always link.

**Test.** `test_a_files_first_limit_is_shared_from_its_first_request` in `tests/tenants/test_accounts.py`.

**Cost.** Four greetings a second on each link, also when no tenant has a limit.
