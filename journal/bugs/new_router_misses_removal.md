# A tenant that is deleted as every router loses its folder is not erased

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** an independent test of the clients (by a model).

**How it showed.** Its blocks stay in the stores until they are evicted or purged. [No other keys reach them](name_handed_over_between_reads.md).

**Cause.** No router has seen the name in its own file, so none sees it go.

**Fix.** A router that hears of a holder whose name its file has lacked for 7.5 s consents to its erasure, and takes that back if the name comes. The holder is erased once every router that the ledger knows has consented.
A file that lacks over 1,024 such names is probably the wrong one, so they wait an hour, and go 1,024 at a time.

**Cost.** If a tenant's routers are replaced at their addresses, and all files are from before it was added, it loses its cache after 7.5 s, as it does if a file goes back.
If they have [stopped](restart_beside_lagging_router_erases_tenant.md) and none takes their addresses, the erasure waits an hour.

**What cannot be fixed.** A router that was killed, and whose address no other takes, never consents. It may be cut off with a newer file, and serving the tenant, and a wrong erasure [loses a live cache](lagging_router_removes_again.md).

**Tests.** `test_a_tenant_that_is_deleted_as_the_routers_folder_is_lost_is_erased` in `tests/tenants/test_tenants.py`, and the last two in `crates/core/src/ledger/tests/lags.rs`, of which one is expected to fail.
