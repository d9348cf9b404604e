# A name's next holder hit the last one's prompts after a late leak

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** An engine with `--tenant` passed, its tenant was purged, and a later trial found a leak. The name's next holder was served from the first one's prompt.

**Cause.** The holder was noted only while the engine was known to ignore salts, so the first to come after the leak took its place.

**Fix.** The holder is noted from the first request. A second holder who is served during a pass makes the cache mixed, as another tenant does.

**Test.** `test_a_leak_that_is_found_late_bars_a_names_next_holder`.

**Cost.** None.
