# Two cells each recorded another first tenant

**Found by** an independent test (by a model).

**How it showed.** Two tenants sent their first requests at once, to cells 80 ms apart whose engines ignore salts. Both were answered, and from then on everyone got a 403. Nothing leaked.

**Cause.** A bridge asks only its own cell's routers before it records a first tenant. The record is on the weights and crosses between cells, so two of them merge into a contested one.

**Fix.** Each engine's history also names its tenant and its process. Under a contested claim it keeps that tenant, if its history is whole, nothing lies behind it and no other tenant's engine can be the same process.

**Rejected.** Keeping records within a cell would hand an engine that moves between cells to a second tenant. Asking every cell first would let a lost cell hold up the first request.

**Test.** `test_engines_of_one_tenant_serve_someone_after_two_came_first_in_different_cells` in tests/cells/test_cell_differences.py, and `test_engines_that_may_share_a_cache_serve_neither_of_two_first_tenants` in tests/test_engine_past.py.
