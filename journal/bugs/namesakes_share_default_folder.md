# Clusters on one host shared their default folders

**Found by** running the earlier cases with one home folder (by a model). [An earlier fix](new_router_list_drops_claims.md) had caused it.

**How it showed.** A router exited if a namesake of another cluster was running. One that started after a namesake had stopped took over its definitions, members and removals, and refused its own workers or keys. Both worked in 0.2.0.

**Cause.** The folder depended on the name alone, and names are unique only within a cluster.

**Fix.** Each folder notes its node's files, cell and one more address in `node.json`. A node takes the folder of the stopped namesake that it most resembles, or a new one. That replaces [the bridges' own rule](two_clusters_share_default_folder.md). Files count by their paths, since a secret may be changed in place or copied to another cluster.

**Tests.** `test_namesake_routers_of_other_clusters_each_keep_their_own_removals`, which replaces a test that expected the exit, and those of `crates/node/src/default_folder.rs`.

**Cost.** A node that is upgraded and moved in one step finds its 0.2.0 folder only if that is the only one of its name, and it has a secret or tenants file. Otherwise it warns and starts empty, as 0.2.0 did. A new cluster that first starts with a stopped namesake's files is taken for that one. If the first returns beside it, it gets a copy of the record.
