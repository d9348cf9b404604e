# A router's restart erased the tenants that another router's file did not have yet

**Found by** an independent test of the [erasing of unlisted names](new_router_misses_removal.md) (by a model). No release has it.

**How it showed.** A tenant was added, and one router's file was 8 s late. The other router served the tenant, and was restarted with SIGTERM. The tenant's cache was erased.

**Cause.** The late router had consented, and one that stops is no longer asked.

**Fix.** Such a holder is erased at once only if the routers that claimed its keys have consented too, or others at their addresses. Otherwise it waits an hour.

**Cost.** A deleted tenant's blocks stay on disk for an hour if only routers that have since stopped had listed it.

**Test.** `a_name_that_no_router_lists_is_erased_and_one_that_some_router_lists_is_not` in `crates/core/src/ledger/tests/lags.rs`.
