# An engine whose unstreamed clients all timed out was healthy

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** Eight clients gave up after 5 s again and again, and the status named no problem.

**Cause.** Only requests that show a first token could time out.

**Fix.** An unstreamed request times out too, after time for its likely answer at an assumed 50 tokens a second.

**Test.** `test_clients_that_time_out_make_an_outage` in `tests/operations/test_monitoring.py`.

**Cost.** Clients that give up on an unusually long or slow answer count as timed out.
