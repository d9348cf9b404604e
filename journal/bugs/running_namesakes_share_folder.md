# Routers of two containers shared a default folder

**Found by** an independent test (by a model). [An earlier fix](namesakes_share_default_folder.md) had caused it.

**How it showed.** Two clusters' routers had one home volume, name, `--http` and file paths. The second wrote to the first's ledger, and its purges awaited the first's store.

**Cause.** A node with a running namesake's `--http` was taken for its replacement. But in another network, that address is another socket.

**Fix.** A folder also notes its node's network namespace and place. A replacement must share one of them.

**Tests.** `test_running_routers_of_two_networks_share_no_folder_though_their_http_is_the_same` and `a_namesake_in_another_network_replaces_only_the_node_whose_place_it_has`.

**Cost.** A replacement in another container, with another address or other `--routers`, starts empty if the old node still runs. So it did in 0.2.0.
