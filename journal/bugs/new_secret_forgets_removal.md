# A new cluster secret made a router forget its tenants

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A tenant was deleted while the cluster was down for a change of its secret. Its blocks stayed on the store's disk.

**Cause.** The router's default folder was named after the secret, so it began an empty one.

**Fix.** The name covers only the router's name and address, and a folder with the earlier name is renamed. The ledger has a book for each
secret that it has met. A removal goes into every book, and a store erases the blocks of a holder that any book has ended.

**Cost.** Models' definitions are not believed under another secret, so they are taken from the workers again.

**Test.** `test_a_new_cluster_secret_does_not_make_a_router_forget_its_tenants` in `tests/tenants/test_tenants.py`.
