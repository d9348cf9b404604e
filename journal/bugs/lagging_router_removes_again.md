# A late edit, or another cluster's store, emptied a live tenant's cache

**Found by** the journal, and shown by an independent test of the operator's tools (by a model).

**How it showed.** A router whose file got a hand-over late removed the name a second time, and the new holder lost its cache. A store's
folder from a staging cluster brought a purge of the same name, with the same result.

**Cause.** Removals and purges were of a name, and a ledger did not say whose it was.

**Fix.** A router ends only a holder that has one of the keys which left its own file. Facts about tenants are filed under a hash of the cluster
secret. Another cluster's book erases only the holders that it began itself, whose ids no other cluster has.

**Limit.** Clusters with the same secret, or with none, are one cluster to a store. A ledger of an earlier release names no cluster, and is
believed, but can end only caches from before the upgrade.

**Tests.** `test_a_router_whose_file_lags_does_not_erase_the_next_holder` in `tests/tenants/test_tenants.py`, and
`test_a_store_from_another_cluster_brings_no_purge` in `tests/clusters/test_purges.py`.

**Cost.** The ledger keeps a book for each cluster secret that it has met.
