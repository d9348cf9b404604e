# `purge --dir` purged another cluster

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** An `up` ended by SIGHUP and left its `cluster.json`. Another `up` took the same ports. `purge acme --dir` with the
first folder said "Purged", erased acme's blocks in the second cluster, and left them in the first. `status` called the dead cluster healthy.

**Cause.** `routers_in` believed `cluster.json`, which only a clean stop removes.

**Fix.** It also tries `up.lock`, which the kernel frees however `up` ends. While `up` lives it keeps its claim on its ports, so the
addresses are its own. Handling SIGHUP would have cured one way of dying out of several, and would have broken `nohup`.

**Cost.** Nodes that were started again by hand after their `up` died must be reached with `--admin`.

**Test.** `test_the_folder_of_an_up_that_was_killed_does_not_lead_to_another_cluster` in `tests/clusters/test_folders.py`.
