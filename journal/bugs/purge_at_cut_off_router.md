# A purge succeeded at a router that no node could reach

**Found by** an independent test of tenants (by a model).

**How it showed.** `purge` exited with 0 after no node had confirmed. The other router served the cache as before, and the purge was lost
with the first router's folder.

**Cause.** A router waited only for the nodes that were linked to it, which may be none, and routers traded ledgers only at their first meeting.

**Fix.** The router sends the purge to every router that it knows, and each confirms for its own nodes. It fails if a router is silent, or if no
node at all has confirmed. A router whose address refuses connections is down, and hears from its nodes before it uses them again.
Routers also trade ledgers whenever they announce themselves.

Nodes confirm *editions* of the ledger. A count of unconfirmed changes would never reach zero while new tenants kept arriving.

**Cost.** A purge fails for up to 25 s after a router has vanished without a word, and must be repeated.

**Tests.** `test_a_purge_reaches_the_nodes_and_requests_of_other_routers_or_fails` and
`test_a_purge_waits_for_a_silent_router_and_not_for_one_that_has_stopped` in `tests/clusters/test_purges.py`.
