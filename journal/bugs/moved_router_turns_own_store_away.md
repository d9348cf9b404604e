# A router that had moved turned its own store away

**Found by** an independent test (by a model).

**How it showed.** A router came back with an empty folder at another address, and answered a request before its store dialled. The store was turned away as another cluster's, and a removed key worked. The message advised first to empty the last record of the removal.

**Cause.** The [check for foreign disks](foreign_disk_empties_caches.md) wanted the router's name and its address.

**Fix.** A proved ledger of the same secret that has the router's name, or names nobody, is believed if it brings a removal or a share. The message puts `node admit` first. We dropped a rule for routers that began blank, since one more restart would defeat it.

**Test.** `test_a_late_store_brings_a_removal_to_a_router_that_has_moved` in `tests/storage/test_store_ledgers.py`.

**Cost.** Such a disk from another cluster with the same secret and router name is obeyed too, with its purges.

**A store that brings only purges** is turned away to protect the caches that those would end. So it is now let in, and its purges hold, where the router knows of no such cache: it has run since its ledger began, has served none of those names, and has no store that the other ledger lacks. The test is `test_a_router_that_has_moved_lets_its_own_store_in_after_a_purge`. This takes 256 KiB in each router. A foreign disk with the same secret and router name can end the cache of a name that only other routers have served.

**Given up,** where the router may have served a purged name. Router and store then have just the facts of `test_another_clusters_purges_count_only_once_its_disk_is_admitted`, in which the cache must stay. To let the store in without its purges would leave it with other generations than the cluster's, and it would refuse that tenant's blocks for good. An unsealed ledger from 0.2.0 with only the stores' secret also needs `node admit`, since it [cannot be told from a forged one](empty_router_believes_any_store.md). `test_a_router_that_has_moved_and_served_a_purged_name_lets_its_own_store_in` is expected to fail.

**Fixed** by [ids](../cluster-ids.md). The router serves nobody until its store has spoken: `test_an_empty_router_serves_nobody_until_its_store_brings_the_ledger`.
