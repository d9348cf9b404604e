# A barred engine looked healthy

**Found by** an independent test (by a model).

**How it showed.** Every request to a used engine got a 503, yet `up` said that it served, and `status` said Healthy.

**Cause.** No report said whether an engine's cache may be used.

**Fix.** Offers and `/engines` say so. `up` and `status` name the engine and the remedy, and the cluster is degraded while an engine serves nobody.

**Test.** `test_reports_name_an_engine_whose_cache_nobody_may_use` in tests/test_engine_past.py.
