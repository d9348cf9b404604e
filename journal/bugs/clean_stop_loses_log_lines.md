# A router that stopped cleanly lost answered requests' lines

**Found by** an independent test of tenants (by a model).

**How it showed.** With one worker paused, half of the answered requests had no line after SIGTERM, and nothing was logged.

**Cause.** A line waited for every worker that had had the request, until that worker's link timed out. The router waited 1 s for such lines and then exited with them.

**Fix.** An answer's line waits 0.1 s at most for other workers, and then takes their last counts. Other lines still wait for the final count, but a router that stops settles them with what it has.

**Test.** `test_a_router_that_stops_logs_the_requests_that_a_paused_worker_had` in `tests/tenants/test_accounts.py`.

**Cost.** An answer that has left a silent worker ends 0.1 s later, if there is a log.
