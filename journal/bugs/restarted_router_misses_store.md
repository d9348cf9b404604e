# A restarted router with a divided index misses a store's blocks

**Found by** an independent run (by a model) of `QUILLPATH_PARTITION_FROM_WORKERS=4 bench/run faults --quick --routers 9 --load 0.5`, on crowded cores.

**How it showed.** For about a second after a restart, 17 samples at that router credited less than a store held. That can cost hits, but no answer.

**Likely cause.** Such a router is [ready early](../partitions.md#a-restart): once no node has joined for 0.25 s, and it has the workers that its peers count (`allow_serving`). Nothing counts stores.
It asks its peers about stores, but can credit only one that has linked to it. This router was ready after 0.9 s, so it took that path. The record does not say when the store linked.

**Fix.** Open. Peers could tell how many stores they credit, as they do for workers.

**Test.** None. One that paused the store to make it late showed the gap in only 6 runs of 8, so it could not be expected to fail.
