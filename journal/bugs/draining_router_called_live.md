# A draining router was called live and ready

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** It refused every connection while `/ready` gave 200.

**Cause.** It noted that it was leaving only after the drain, and readiness never went back.

**Fix.** It notes that at the signal, and is then not ready.

**Test.** `test_a_draining_router_is_called_so_and_is_not_ready` in `tests/operations/test_monitoring.py`.

**Cost.** `status` exits with 1 while a router that it asks drains.
