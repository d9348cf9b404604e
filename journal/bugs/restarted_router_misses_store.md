# A restarted router with a divided index misses a store's blocks

**Found by** an independent run (by a model) of `QUILLPATH_PARTITION_FROM_WORKERS=4 bench/run faults --quick --routers 9 --load 0.5`, on crowded cores.

**How it showed.** For about a second after a restart, 17 samples at that router credited less than a store held. That can cost hits, but no answer.

**Likely cause.** Such a router is [ready early](../partitions.md#a-restart): once no node has joined for 0.25 s, and it has the workers that its peers count (`allow_serving`). Nothing counts stores.
It asks its peers about stores, but can credit only one that has linked to it. This router was ready after 0.9 s, so it took that path. The record does not say when the store linked.

**Fix.** Peers tell how many stores are linked to them, and a router is not ready early with fewer.

**Test.** `a_fleet_is_not_whole_without_a_store_that_a_peer_has` in `crates/index`. One that paused a real store to make it late showed the gap in only 6 runs of 8. The run that found it was not repeated.

**Cost.** A router that a store cannot reach is ready only once it has caught up with the workers.
