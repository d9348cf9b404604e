# Another router's welcome ends the link to a paused one (open)

**Found by** an independent test of [the fix for healed cuts](healed_cut_still_ends_streams.md) (by a model). 9bb35fe does not have it.

**How it shows.** A bridge's `--routers` is one address of a TCP balancer. The router behind it pauses for 9 s, and all six of its engine's streams end in an error. With the router's own address, none does.

**Cause.** A node gives a silent link up once a new connection to the same address is welcomed. It does not ask whether the welcome is that router's.

**To do.** Count only a welcome with the link's own incarnation. A router that has restarted is then noticed at 10 s, as before. The older bug needs no balancer and is the worse one, so its fix stays.

**Test.** `test_another_routers_welcome_ends_no_link_to_a_paused_one` in `tests/test_open_waits.py` is expected to fail.
