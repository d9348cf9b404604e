# An old router vouched for a used engine

**Found by** an independent test (by a model).

**How it showed.** Beside a router of 0.2.0, a bridge served a used llama.cpp cold. Its successor, with an empty folder, let the tenant hit a direct user's prompt.

**Cause.** The old router dropped `has_history` from the bridge's note, which then passed for a record of 0.2.0.

**Fix.** A bridge writes no note while nobody may hit the engine's cache.

**Test.** `test_an_engine_that_is_served_cold_leaves_no_record_that_could_vouch_for_it` in tests/test_engine_past.py.

**Cost.** Without that note, a cold engine is contested if another with its weights is later reserved for another tenant.
