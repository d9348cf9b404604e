# Converted blocks stayed on disk when all their heirs had been removed

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** After an upgrade from 674b11b, both tenants were taken out of the tenants file. Their blocks stayed.

**Cause.** [Erasing the blocks that name no tenant](purge_leaves_copies.md) needs a purge of every heir.

**Tried and undone** (db27df5). The removal of an heir counted as well. That [erased the blocks of clients who were never listed](removed_stranger_erases_converted_blocks.md), which is worse. Having no heir is not enough by itself, since a first tenants file may simply be the wrong one.

**Why no fix is possible.** A converted block has only keyed hashes, so nothing ties it to a name. Upgrade one folder with a first file that lists its owners, and a copy with a file that lists strangers, and remove those names. The nodes see the same in both but for the names. The first needs an erasure, and in the second that loses the cache of clients who were never removed. The two tests in `tests/versions/test_upgrade.py` are these histories. Purging the removed names erases the blocks.

**A second look** for evidence that would tell the two apart found none. The database of 674b11b has only the tables `heads` and `records`, and no file that a node wrote contains a tenant's name. Counting a removal only once its heir has been seen to use a converted block was not built: it does nothing for heirs who never return, as in the test, and one who does says nothing of whose the other blocks are.

**Cost.** None, since nothing has changed.

**Test.** `test_blocks_that_name_no_owner_are_erased_once_every_tenant_has_been_removed`, which is expected to fail.

## The command no longer reports success

**Found by** review.

**How it showed.** `tenant remove` exited with 0 for the last heir.

**Cause.** [The same](purge_leaves_copies.md) as for a purge.

**Fix.** The key stops working at once, but the command exits with 1 and leaves the entry until no such block is left.

**Test.** `test_blocks_that_name_no_owner_outlast_every_removal_until_stores_are_told_to_erase_them` in `tests/versions/test_upgrade.py`.

**Cost.** None beyond the purge's.
