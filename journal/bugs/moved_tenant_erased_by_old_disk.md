# Another cluster's store erases a tenant that was deleted from that cluster's file

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). It came back with [tombstones](late_store_misses_removal.md). 9bb35fe has it too.

**How it shows.** A tenant moves to a second cluster with the same secrets and keys, and is deleted from the first. The first one's store is then added to the second, and the tenant's cache there is erased.

**Cause.** A tombstone ends every earlier holder with its keys that another ledger began.

**Why no fix is possible.** Let one cluster's first router be cut off, with a file that lags. New routers with empty folders see the tenant deleted and listed again, and are stopped. Their store then reaches the first router.
It is told just what it is told above, and must erase the cache.

**Weighed and dropped.** Sparing a holder that the router has already followed. After a second restart with empty folders, a removed tenant would then get its cache back whenever the store that has the holder links before the one that has the tombstone.
A leak is worse than a cold cache. Purges from [such a disk](foreign_disk_empties_caches.md) count for the same reason.

**Cost.** None, since nothing was changed.

**Test.** `another_clusters_removal_ends_no_cache_in_this_one` in `crates/core/src/ledger/tests/edits.rs`, which is expected to fail.
