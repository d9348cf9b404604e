# A namesake cluster's disk holds up purges

**Found by** the long fault check, `bench/run faults`. The new list of members caused it. The quick check does not show it.

**How it shows.** The check gives a store the disk of another cluster that has the same secrets and the same router name. Every later purge and removal then waited for that cluster's store's folder. So the tenant whose removal had begun got 401s for the rest of the run, which were 1,464 of its 1,487 breaches.

**Cause.** A router that has lost its folder and moved [must take its members from a late store](moved_router_turns_own_store_away.md), or a purge would miss those that are down. It knows such a store only by the secret and its own name, which a namesake's disk has too. In the check, the folder that was awaited was that very disk. It was listed as `store-0`'s, and now ran and confirmed as `store-3`'s.

**Tried, and taken back.** In acbad653 the router left that folder's former name out of the list, if it already listed the store and the folder had left the place where it was first opened. `--only foreign-disk,purge-tenant,replace-tenant` then had no breach, where it had had 11, and the whole long run had 3 of other kinds.

But a copy on another host looks just like such a move. An independent test (by a model) had a removal confirmed while the original folder kept 64 of 64 blocks (`copied_disk_hides_original`). That needs a router that has lost every ledger and moved, a store that joins it blank and is then given the copy, and the original's store on a new folder. It is rare, but a false confirmation is worse than a wait that `quillpath node forget` ends.

**Open.** The router has the same facts here as in `test_a_late_store_brings_the_members_to_a_router_that_has_moved`, where the purge must wait. A fix needs a name for the cluster that outlasts its routers' folders. The check is left as it is, and fails. The same list could also [strike members off](namesakes_disk_unlists_member.md).

**Weighed, and not built.** To take no members from a store that is already listed with another folder would miss a store that is down, if the late one first started on a blank folder. To compare the ledgers' dates would make a purge depend on clocks.

**Tests,** in `tests/storage/test_store_ledgers.py`. The two that begin `test_no_command_waits_for` and name a namesake cluster are expected to fail. `test_a_store_that_began_blank_still_brings_the_members_to_a_router_that_has_moved` has cases that must wait.

**Fixed** by [ids](../cluster-ids.md). Nothing of another cluster's ledger is read or heard. `test_a_namesakes_folder_is_refused_and_none_of_its_orders_holds` and `test_a_namesakes_link_is_refused_by_both_ends` replace the tests.
