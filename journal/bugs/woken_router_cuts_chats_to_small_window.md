# A router that woke sent chats to small windows

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** After a router's pause of 3 s, 13 of 270 chats without a limit went to engines of 4,096 tokens beside an idle one of 32,768.

**Cause.** All leases had lapsed, and the first to return took every request, since an engine without a lease counts as down.

**Fix.** For half a second after the router's own stall, a request that finds no engine with the larger window waits.

**Test.** `test_a_woken_router_keeps_chats_with_the_large_window_whose_lease_returns_last`.

**Cost.** Up to that half second. A large engine whose lease takes over 0.4 s to return still counts as down.
