# No command waits for a router that only a wiped node had heard of (open)

**Found by** the [random histories](../catching-up.md) of clusters, whose oracle excuses it.

**How it shows.** A new router catches up from a store while the other routers are down, and is then cut off. The store is wiped and forgotten. A purge or removal then succeeds, though that router goes on serving without it.

**Why it has no fix.** The nodes that are left have just what they would have if the router had never started. It could serve only once every member had heard of it, but then one dead node would stop every new router. A majority would do, and that is consensus.

The wiped store's `--routers` still has the new router's address, so commands could wait for every address in a node's flags. But the flag is the same if that router never started, or was retired long ago, and an address has no disk that could confirm or be forgotten. That is the weighing of addresses that stamps replaced. The router must also have been cut off all along, and an operator must have declared the wiped disk lost.

Ending [the timer](restored_router_serves_alone.md) does not close this. The first router then waits for the store, but the wiped one runs under that name, and nothing that is left lists the new router.

**Test.** `test_a_purge_waits_for_a_router_of_which_only_a_store_has_heard` passes while the store keeps its folder, and is expected to fail once that is wiped.
