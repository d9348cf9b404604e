# A namesake cluster's disk struck our members off

**Found by** an independent test (by a model), from a lead of the author who tried to fix [namesakes_disk_holds_up_purges](namesakes_disk_holds_up_purges.md). The new list of members caused it.

**How it showed.** Two clusters had one cluster secret and one router name, and a store of ours started on a disk of the other's. That cluster had forgotten its `store-1`, and ours was down. A removal was then confirmed while our `store-1` kept 64 of 64 blocks. The same happened to a killed router if the other cluster's routers had merely been stopped cleanly, and the removed key later worked there.

**Cause.** A router cannot tell such a disk from its own after [a loss of its folder](moved_router_turns_own_store_away.md), so it takes the list of members, on the ground that more members only mean more waiting. But the list also holds strikes, and the later entry wins.

**Fix.** From a ledger that it doubts, a router takes no strike of a cell, router, store or folder that it lists itself (`Membership::sparing`). The store is still told to forget its list.

**Tried first.** The router took no strike and no drain at all. A second independent test (by a model) broke that in three ways, each in a single cluster whose router had lost its folder and moved:

- `stopped_router_turns_own_store_away`. A stopped router's struck entry is how it later knows its own store. Without it that router turned the store away, and a removed key worked.
- `forgotten_store_bars_own_late_store`. A stale store listed a forgotten one again, and the store that knew better was turned away for not listing it. A folder that a ledger has struck off now counts as known to it.
- `lost_fill_drains_cell_again`. A fill was lost, and an old drain came back. So [drains are taken as before](namesakes_disk_drains_cell.md).

The second form also spared engines. A third independent test (by a model) then had a stale store list a sound, running engine for good, which `node forget` refuses to strike (`stale_store_relists_running_engine`). So [engines are taken as before](namesakes_engine_replaces_ours.md) too.

**Tests.** `test_a_namesake_clusters_disk_strikes_none_of_our_members_off` fails without the fix, and `test_a_stopped_router_knows_its_store_after_another_has_lost_its_folder_and_moved` with its first form. `a_doubted_list_strikes_off_only_members_that_we_do_not_list` has the rule. The second of those three has only the tester's script, which holds.

**Cost.** A router that has lost every ledger and moved waits again for a forgotten store, router or cell, or for a router that stopped cleanly, if a stale store lists that before a later one brings the strike. `node forget` or `cell forget` ends the wait.

**Open** if the disk also brings a removal or a share, or its router had our router's address. The router then takes the whole ledger for its own, with its founding, so the store is trusted from then on, and so are that cluster's other disks. To filter this one list would only put the strikes off until the next hello. No fix was tried, since it needs a name for the cluster that outlasts its routers' folders. The first test is expected to fail with a removal.

By reading, a namesake's strike also wins if it comes before a late store of ours has listed that member.

**Fixed** by [ids](../cluster-ids.md). Nothing of another cluster's ledger is read or heard. `test_a_namesakes_folder_is_refused_and_none_of_its_orders_holds` and `test_a_namesakes_link_is_refused_by_both_ends` replace the tests.
