# A router behind a rejecting firewall counted as stopped

**Found by** review.

**How it showed.** `purge` succeeded, while a router that refused connections went on serving the tenant from its own workers.

**Cause.** A refused connection was taken for proof that the router was down. A silent one was dropped after 25 s.

**Fix.** Routers are on the [list of members](purge_lost_with_every_ledger.md), and take themselves off it when they stop cleanly. A router or cell that is cut off still serves, and the command is pending on it.

**Test.** `test_a_router_whose_address_refuses_connections_is_pending` in `tests/clusters/test_members.py`.

**Cost.** A killed router holds commands up until it returns or is forgotten. A clean stop takes up to half a second longer.
