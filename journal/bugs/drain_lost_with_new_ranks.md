# A drained engine gets work if it returns with more ranks (open)

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** An engine was drained, and came back with two data-parallel ranks. It answered 20 of 30 requests.

**Cause.** A drain records the names of the workers that are linked, and new ranks have other names.

**Next step.** No fix has been tried. Record the order for the engine, and have each rank read that too.

**Test.** `test_a_drained_engine_stays_drained_when_it_returns_with_more_ranks` is an expected failure in `tests/operations/test_orders.py`.
