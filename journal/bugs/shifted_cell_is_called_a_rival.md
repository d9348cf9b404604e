# A cell took another cell for a rival

**Found by** an independent test (by a model) of the fix for [a split cluster](rebuilt_first_host_splits_cluster.md).

**How it showed.** After `up --cells a,b` and then `up --cells c,a,b`, which shifts the ports, `status` was often degraded and purges failed for 10 s.

**Cause.** A router that starts dials its cell's old addresses. Another cell's router was now there, and counted any such dial with another id.

**Fix.** An id that the ledger lists under another cell's name is no rival, since commands await that cell anyway. That is judged when the list is read, because the first dial may come before the cells have met.

**Cost.** A worker that is pointed at another cell's router is still refused, but shows only in the logs.

**Test.** `test_another_cells_node_that_dials_this_one_fails_no_command` in tests/clusters/test_moved_nodes.py. A worker dials there, since the routers' own dial is a race.
