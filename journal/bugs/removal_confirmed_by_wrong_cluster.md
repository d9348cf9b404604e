# A cluster that never had a tenant confirmed its removal

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** `tenant remove` without `--dir` reached a trial cluster on the default port. It deleted the entry and exited with 0. The real cluster kept the cache, and took the key from an earlier file.

**Cause.** `/remove` lacked the guard that `/purge` has.

**Fix.** The command sends `if_known`. The router then refuses if it has no tenants file, or if no router or store knows the name. It first waits for its next reading of the file, since the entry may be new. `--unlisted` overrules that.

**Cost.** To remove an entry that has reached no router needs `--unlisted`. A wrong cluster that has the same name still confirms.

**Test.** `test_a_removal_is_refused_by_a_cluster_that_never_had_the_name` and `test_a_tenant_can_be_removed_as_soon_as_it_is_added`, in `tests/operations/test_orders.py`.
