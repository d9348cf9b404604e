# Another router's welcome ended the link to a paused one

**Found by** an independent test of [the fix for healed cuts](healed_cut_still_ends_streams.md) (by a model). 9bb35fe does not have it.

**How it showed.** A bridge's `--routers` is one address of a TCP balancer. The router behind it pauses for 9 s, and all six of its engine's streams end in an error. With the router's own address, none does.

**Cause.** A node gave a silent link up once a new connection to the same address was welcomed. It did not ask whether the welcome was that router's.

**Fix.** Only a welcome with the link's own incarnation counts.

**Cost.** A router that restarted during a cut is noticed by its reset of the old link, or at 10 s, as at 9bb35fe. Behind a balancer, a node dials up to 40 times a second for the last 3 s of a silence. No request's path is touched.

**Test.** `test_another_routers_welcome_ends_no_link_to_a_paused_one` in `tests/routing/test_router_pauses.py`.
