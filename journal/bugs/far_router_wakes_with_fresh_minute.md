# A distant router gave a second minute after a pause

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** At a round trip of 0.8 s, a third of the tenants were served again by a router that had woken.

**Cause.** Linking again takes over four round trips, and the wait for it ended after a fixed 3 s.

**Fix.** The 3 s are for routers that show no life. One that has shaken hands or called is waited for up to 6 s. The bound is there because a router may be reachable in one direction only.

**Test.** `test_a_far_router_that_wakes_waits_for_those_that_are_on_their_way` in `tests/tenants/test_accounts.py`.

**Cost.** Limited requests may wait 6 s at a router that has just started or woken.
