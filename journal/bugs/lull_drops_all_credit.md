# A lull ended all credit of an engine without events

**Found by** an independent test of the fixes to credit (by a model). [The check for a reset](credit_without_events.md) had caused it.

**How it showed.** After steady load had turned the cache over, the first idle second withdrew credit even for the newest prompts, which still hit.

**Cause.** The prompt that the bridge asks for had been evicted in the usual order, and that was taken for a reset.

**Fix.** If prompts of half the engine's memory have come since it was last asked for, its miss ends only the credit from before then.

**Test.** `test_the_newest_prompts_keep_their_credit_when_load_has_turned_the_cache_over`.

**Cost.** A reset between such load and the first idle second goes unseen, until a client's prompt misses.
