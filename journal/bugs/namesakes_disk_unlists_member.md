# A namesake cluster's disk struck our members off (partly open)

**Found by** an independent test (by a model), from a lead of the author who tried to fix [namesakes_disk_holds_up_purges](namesakes_disk_holds_up_purges.md). This round's list of members caused it.

**How it showed.** Two clusters had one cluster secret and one router name, and a store of ours started on a disk of the other's. That cluster had forgotten its `store-1`, and ours was down. A removal was then confirmed while our `store-1` kept 64 of 64 blocks. The same happened to a killed router if the other cluster's routers had merely been stopped cleanly, and the removed key later worked there.

The disk also brought the other fleet's order to drain a cell of the same name (`namesakes_disk_drains_cell`).

**Cause.** A router cannot tell such a disk from its own after [a loss of its folder](moved_router_turns_own_store_away.md), so it takes the list of members, on the ground that more members only mean more waiting. But the list also holds strikes and drains, and the later entry wins.

**Fix.** From a ledger that it doubts, a router takes only the entries that are listed (`Membership::only_listed`). The store is still told to forget the rest.

**Tests.** `test_a_namesake_clusters_disk_strikes_none_of_our_members_off`, which fails without the fix, and `a_doubted_list_adds_members_and_strikes_or_drains_none`. The tester's three scripts now hold.

**Cost.** A router that has lost every ledger and moved may wait again for a member that had been forgotten, and does not learn of a cell's drain from a late store.

**Open** if the disk also brings a removal or a share, or its router had our router's address. The router then takes the whole ledger for its own, with its founding, so the store is trusted from then on, and so are that cluster's other disks. To filter this one list would only put the strikes off until the next hello. No fix was tried, since it needs a name for the cluster that outlasts its routers' folders. The first test is expected to fail with a removal.
