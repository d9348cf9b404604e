# An upgrade after a rollback barred an engine

**Found by** an independent test (by a model).

**How it showed.** A one-tenant engine's bridge went back to 0.2.0 and forward again. The engine then answered 503.

**Cause.** 0.2.0 does not withdraw the last bridge's count, so its prompts passed for a stranger's.

**Fix.** When a worker of 0.2.0 joins, the router withdraws the mark of the engine that was last listed under its name in that cell.

**Open.** If that bridge meets only routers of 0.2.0, nothing withdraws the mark. A rewritten claims.json is no dependable sign, since a bridge writes it only when a claim changes.

**Test.** `a_rollback_withdraws_only_the_mark_of_that_workers_latest_engine`, and an expected failure in tests/test_open_histories.py. The router's part was tried by hand with a build of 0.2.0.

**Cost.** Direct use of the engine around a rollback goes unnoticed, as it did in 0.2.0.

**Closed.** [An owner is declared](../declared-owners.md), and no past is rebuilt. The tests are in tests/tenants/test_engine_owners.py.
