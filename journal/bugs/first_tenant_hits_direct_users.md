# A first tenant hit what direct users had cached

**Found by** review.

**How it showed.** An engine that ignores salts was used directly, and then given a bridge. Its first tenant hit those prompts.

**Cause, fix and cost.** Those of [engine_outlives_every_record](engine_outlives_every_record.md). A bridge still cannot see those who use the engine directly after it has found it.

**Tests.** The first two in tests/test_engine_history.py.
