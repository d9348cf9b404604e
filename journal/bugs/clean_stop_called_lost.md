# Workers that stopped cleanly were called lost

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** The cluster was degraded for an hour after a rolling restart, or after `redefine`.

**Cause.** A node said that it was leaving only on the links that it had then. A worker that the router turned away counted as an unplanned loss.

**Fix.** A node says it on every later link too, and turning a worker away counts as planned.

**Test.** `test_a_worker_that_drains_while_a_router_restarts_is_not_lost` and the test after it, in `tests/operations/test_monitoring.py`.

**Cost.** None.
