# A tenant that is deleted as every router loses its folder is not erased

**Found by** an independent test of the clients (by a model).

**How it showed.** Its blocks stay in the stores until they are evicted or purged. [No other keys reach them](name_handed_over_between_reads.md).

**Cause.** No router has seen the name in its own file, so none sees it go.

**Fix.** None is possible. The new router has a file without the name, and the ledger has a holder for it. That is also just what it has if its file is older than the tenant's addition,
while the routers that served the tenant are down or being replaced. Files carry no order, and a copy's date is that of the copying. One history needs an erasure and the other forbids it, and a
wrong erasure [loses a live cache](lagging_router_removes_again.md). A wait only bounds the lag that is survived.

**Test.** `test_a_tenant_that_is_deleted_as_the_routers_folder_is_lost_is_erased` in `tests/test_tenants.py`, which is expected to fail.
