# Idle old router empties caches

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** No store, no tenants file. The longest-running router is cut off from the start and refuses one request. When it links, other tenants go cold. It follows the documented rule.

**Cause.** Weight is uptime, and a 503 settles an origin.

**Fix.** None has been tried.

**Test.** `idle_old_router_empties_caches` in `tests/test_open_tenants.py`, which is expected to fail.
