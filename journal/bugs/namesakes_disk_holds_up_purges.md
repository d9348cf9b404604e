# A namesake cluster's disk holds up purges (open, in part)

**Found by** the long fault check, `bench/run faults`. This round's list of members caused it. The quick check does not show it.

**How it shows.** The check gives a store the disk of another cluster that has the same secrets and the same router name. Every later purge and removal then waited for that cluster's store's folder. So the tenant whose removal had begun got 401s for the rest of the run, which were 1,464 of its 1,487 breaches.

**Cause.** A router that has lost its folder and moved [must take its members from a late store](moved_router_turns_own_store_away.md), or a purge would miss those that are down. It knows such a store only by the secret and its own name, which a namesake's disk has too. In the check, the folder that was awaited was that very disk. It was listed as `store-0`'s, and now ran and confirmed as `store-3`'s.

**Fixed: the disk's own folder.** The router still takes the list, but leaves out that folder's former name (`members_to_await` in `crates/directory/src/doubts.rs`). It does so only if it already lists the store, the folder has left the place where it was first opened, and the list knows just one folder that was first opened there. Identical hosts give different folders one place. Nothing is struck off, so the name still counts if the router has it or another node brings it.

`--only foreign-disk,purge-tenant,replace-tenant` had 11 breaches before and none after, with the same victim. Eight foreign disks over all four stores, among an empty disk, an old one and a router's restart, and then a purge had none either. The whole long run was not repeated.

**Cost.** A copy whose original the store cannot see passes for a move, as it already did under the same store's name. So a purge does not wait for that original if all of this holds: the router has lost every ledger and moved, the original's store runs on another folder, a store that had joined since is given the copy, and no other node brings the list.

**Open: the other members.** Stores and routers that only the other cluster has are still awaited, and so are its stores' other folders. That errs on the safe side, and `quillpath node forget` ends it. Router and store have the same facts there as in `test_a_late_store_brings_the_members_to_a_router_that_has_moved`, where the purge must wait. A fix needs a name for the cluster that outlasts its routers' folders.

**Weighed, and not built.** To take no members from a store that is already listed with another folder would miss a store that is down, if the late one first started on a blank folder. To compare the ledgers' dates would make a purge depend on clocks.

**Tests,** in `tests/test_store_ledgers.py`. `test_no_command_waits_for_a_namesake_clusters_folder_that_another_store_runs_on` fails without the fix. `test_a_store_that_began_blank_still_brings_the_members_to_a_router_that_has_moved` has the cases that must still wait. `test_no_command_waits_for_the_members_that_a_namesake_clusters_disk_lists` is expected to fail.
