# A quiet tenant was refused while the reserved memory was free

**Found by** an independent test (by a model), of 0.2.0.

**How it showed.** One tenant's long answers filled the workers through one router. All eight requests of another tenant, at another router, got 429.

**Cause.** A tenant was called heavy against the mean at its own router, where a lone tenant always is.

**Fix.** [Routers' reports](tenant_at_one_router_loses_share.md) hold the ages of each tenant's open requests, and heaviness is judged from their sums.

**Test.** `test_a_quiet_tenant_gets_the_reserve_whichever_router_filled_the_rest` in `tests/overload/test_fairness.py`.

**Cost.** Routers link to each other even without a tenants file.
