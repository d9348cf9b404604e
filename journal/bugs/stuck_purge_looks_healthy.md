# The cluster was healthy while a store held up every purge

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `purge` exited 1 for as long as a store could not erase, and `status` said "healthy".

**Cause.** Health knew nothing of confirmations. Only the store's log and `quillpath_store_purging` showed it.

**Fix.** A store that has left one change of the ledger unconfirmed for 10 s makes the cluster degraded, and is named.

**Test.** `test_a_store_that_holds_up_purges_is_reported_until_it_is_repaired` in `tests/storage/test_store_damage.py`.

**Cost.** A large store is also named while it simply needs longer to erase a tenant.
