# Each router listed a pruned name once more

**Found by** an independent test (by a model) of the fix for [what a prune missed](prune_leaves_workers_caches.md).

**How it showed.** After `tenant prune --yes` at one router, `tenant prune` at another listed the name again, with 0 blocks.

**Cause.** A router drops a name at the first purge after a prune has found it there. A prune asked every router of the other cells, but only one of its own.

**Fix.** It asks its own cell's other routers too.

We did not count from when the name leaves the router's file. Another router's file may lag, and fill the cache again after a purge, and then no prune would find the name.

**Cost.** A silent router delays a prune by up to 6 s, and each router asks the stores for their names. One that was down, or had yet to read the edit, still lists the name once more. Pruning it again is harmless.

**Test.** `test_a_name_that_was_pruned_at_one_router_is_not_listed_at_another` in tests/operations/test_orders.py.
