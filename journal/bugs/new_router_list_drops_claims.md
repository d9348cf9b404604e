# Moving a router's port dropped two nodes' records

**Found by** an independent test (by a model).

**How it showed.** A router and a bridge ran without `--data`. After `--listen` and `--routers` moved to another port, a second tenant hit all of the first's prompt on llama.cpp, and a removed key worked.

**Cause.** A default folder was named after a digest of the router's address, or of the bridge's list of routers.

**Fix.** It is named after the role and `--name` alone. A folder of 0.2.0 is linked to: the one for today's address, or else the only one of that name. If there are several others, the node exits and lists them. A router locks its default folder, since two clusters may use one name.

**Rejected.** Renaming the old folder would hide it from 0.2.0 after a rollback. Merging all folders of a name would mix two clusters' claims.

**Tests.** tests/clusters/test_records.py, and those of node/src/state.rs.

**Cost.** Routers of one name and user on one host need `--data`.

**A regression, found by review.** Of two clusters that 0.2.0 had run on one host with the same names, the second to be upgraded got the first's folder, or could not start. A folder of 0.2.0 for a node's own address now comes first. So a node that goes back to an address that it had under 0.2.0 finds the folder that it had there, as it did then.

**Later replaced** by [one rule for routers and bridges](namesakes_share_default_folder.md), with its own tests and costs.
