# Another cluster's backup shuts an engine's tenant out

**Found by** an independent test (by a model).

**How it showed.** A staging cluster's backup was restored into production. Production's only tenant then got 403 from its llama.cpp, even after that store was emptied.

**Cause.** Claims on engines are added up over the books of all secrets, and the store passes the foreign book on.

**Fix.** [An engine keeps its own tenant under a contested claim](two_cells_first_tenants.md), unless it may share a cache with the other's. Two engines with whole histories under different secrets are not the same one. An engine with a cache behind it still needs a `--tenant`, and so do all if the backup's records are from 0.2.0.

**Rejected.** Dropping other secrets' claims from a store's folder would also drop this cluster's own after a change of secret, while its notes still vouched for those engines. That could give one to another tenant.

**Test.** `test_another_clusters_backup_takes_no_engine_from_its_tenant` in tests/test_engine_past.py.
