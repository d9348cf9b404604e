# Batch work took memory that interactive work awaited at another router

**Found by** an independent test (by a model), of 0.2.0.

**How it showed.** In a fleet that was bound by memory, 21 to 27% of interactive requests got 429 while batch requests at one router kept beginning.

**Cause.** Classes were ordered only within one router's line. The many batch requests looked for room far more often.

**Fix.** [Routers' reports](tenant_at_one_router_loses_share.md) hold the blocks of the interactive requests that found no room in the last second. A batch job goes only to a worker on which it leaves that many free.

**Test.** `test_batch_work_takes_no_memory_that_interactive_work_awaits_at_another_router` in `tests/overload/test_fairness.py`.

**Cost.** That memory can stay unused for a second after the last interactive request has found room.
