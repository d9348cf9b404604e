# `status` forgets a dead store when the router restarts (open)

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** It said "Healthy" and did not name the store, while every purge failed for it.

**Cause.** Health counts only the nodes that this process has seen.

**Next step.** No fix has been tried. Add the ledger's listed stores that are not linked, as `Directory::stock` finds them.

**Test.** `test_status_names_a_dead_store_after_the_router_has_restarted` is an expected failure in `tests/operations/test_orders.py`.
