# A router vouched for a bridge that had fallen silent

**Found by** an independent test (by a model). It came with [an earlier fix](two_lost_routers_refuse_beside_idle_cell.md), and 0.2.0 does not have it.

**How it showed.** A request that killed its router and froze its bridge reached the engines of four cells, where two are allowed.

**Cause.** The cell's other router went by the bridge's last report, and a frozen bridge keeps its link.

**Fix.** That router pings the bridge when it is asked, and vouches only if it answers within a second.

**Rejected.** Waiting for the next report, which can take that whole second.

**Test.** `test_a_request_that_kills_routers_and_freezes_bridges_reaches_two`.

**Cost.** A round trip to the bridge after a router is lost.
