# A restarted router gave a distant version's sessions away

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** With a version 0.3 s away, a router that restarted or woke answered its sessions with the other weights for a
second.

**Cause.** An engine took other versions' sessions after 0.7 s, and linking takes several round trips.

**Fix.** After a start, a pause or the loss of every link, a version that was not stopped keeps its sessions until it has been
heard from, for up to 7 s. A longer wait for every engine would have slowed each ordinary failover.

**Test.** `test_a_distant_version_keeps_its_sessions_when_the_router_restarts` and
`the_version_that_links_first_does_not_take_the_others_sessions`.

**Cost.** The sessions of a version that is really lost wait for those 7 s.
