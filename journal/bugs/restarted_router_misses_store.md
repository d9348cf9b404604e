# A restarted router with a divided index misses a store's blocks

**Found by** an independent run (by a model) of `QUILLPATH_PARTITION_FROM_WORKERS=4 bench/run faults --quick --routers 9 --load 0.5`, on crowded cores.

**How it showed.** For about a second after a restart, 17 samples at that router credited less than a store held. That can cost hits, but no answer.

**Likely cause.** Such a router is [ready early](../partitions.md#a-restart): once no node has joined for 0.25 s, and it has the workers that its peers count (`allow_serving`). Nothing counts stores.
It asks its peers about stores, but can credit only one that has linked to it. This router was ready after 0.9 s, so it took that path. The record does not say when the store linked.

**Fix.** Open. Peers could tell how many stores they credit, as they do for workers.

**Test.** `test_a_router_with_a_divided_index_credits_a_store_as_soon_as_it_is_ready` in `tests/test_open_gaps.py` is expected to fail. It pauses the store to make it late, so it shows this gap, but not that the run met the same one.
