# `up` exited with 0 after a store's handover had failed

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A store said that 5,440 blocks were only in its folder, and exited with 1. `up` said nothing.

**Cause.** `up` dropped the exit statuses of the nodes that it drained.

**Fix.** It quotes the log of each node that fails as it stops, and exits with 1. Without `--advertise` the whole cluster stops, so no store stays and a store's status 1 is expected.

**Cost.** With `--advertise`, `up` exits with 1 whenever one of its stores does, as when all of a cluster's stores stop together. A node that was started again by hand is not `up`'s child, so its status goes only to whoever started it.

**Test.** `test_a_store_that_cannot_hand_its_blocks_over_is_quoted_and_is_a_failure` and `test_a_whole_cluster_with_several_stores_stops_well`, in `tests/clusters/test_up_stopping.py`.
