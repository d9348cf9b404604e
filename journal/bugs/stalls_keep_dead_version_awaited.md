# Each stall of a router refused a dead version's sessions for 7 s

**Found by** an independent test of clients' records (by a model).

**How it showed.** A version's bridge was killed and its sessions were lent. After each later stall of the router they got 503.

**Cause.** A router that has been away awaits every version that is not known to have been stopped.

**Fix.** It does not await one that it saw die while it had other workers. A router that has restarted since still does.

**Test.** `test_a_dead_versions_sessions_are_served_by_a_router_that_stalls_now_and_then`.

**Cost.** None.
