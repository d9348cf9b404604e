# A router that had moved turned its own store away

**Found by** an independent test (by a model).

**How it showed.** A router came back with an empty folder at another address, and answered a request before its store dialled. The store was turned away as another cluster's, and a removed key worked. The message advised first to empty the last record of the removal.

**Cause.** The [check for foreign disks](foreign_disk_empties_caches.md) wanted the router's name and its address.

**Fix.** A proved ledger of the same secret that has the router's name, or names nobody, is believed if it brings a removal or a share. The message puts `node admit` first. We dropped a rule for routers that began blank, since one more restart would defeat it.

**Test.** `test_a_late_store_brings_a_removal_to_a_router_that_has_moved` in `tests/test_store_ledgers.py`.

**Cost.** Such a disk from another cluster with the same secret and router name is obeyed too, with its purges.

**Still open.** A store that brings only purges still needs `node admit`. It takes the very steps of a foreign disk, which must not empty the caches. So does a store with an unsealed ledger from 0.2.0 and only the stores' secret, whatever it brings. `test_a_router_that_has_moved_lets_its_own_store_in_after_a_purge` is expected to fail.
