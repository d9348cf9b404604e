# A fresh SGLang that takes pictures was refused

**Found by** an independent test (by a model).

**How it showed.** With any flag that may add a cache, a fresh SGLang of a vision model answered 503, and no restart helped.

**Cause.** It warms up with a picture, which takes more tokens than an unused engine was allowed.

**Fix.** The bridge sends a chat of the same size, and the engine is unused if its count was within a block of that. Each rank of a model of text is allowed its sentence.

**Rejected.** A larger allowance would hide a user's prompt, since a picture takes from 30 tokens to thousands. `/flush_cache` does not empty a cache behind the engine, and would erase a tenant's own.

**Test.** `test_sglangs_warm_up_is_no_use_and_hides_none` in tests/test_engine_past.py.

**Cost.** One more prompt for each run of such an engine. If SGLang changes its warm-up, the engine counts as used again.
