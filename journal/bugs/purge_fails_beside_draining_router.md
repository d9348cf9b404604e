# A purge failed because a router stopped meanwhile

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `purge` exited with 1 and named a router that was draining.

**Cause.** The purge ended that router's last request, so it exited before it had confirmed. A closed link counted as silence.

**Fix.** It is asked again, and its address then refuses the connection, which counts as down.

**Cost.** A router whose link fails is asked up to three more times, so a purge can take 0.62 s of pauses longer to report it. No request's path is touched.

**Test.** `test_a_purge_succeeds_beside_a_router_that_drains` in `tests/clusters/test_purges.py`.
