# A late store's older cache hid a warm one

**Found by** the control of `late_store_repeats_old_purge` (by a model). It is a regression from 9bb35fe.

**How it showed.** Routers came back without their folders, and cached 16,000 tokens. When the store joined, all were computed again. If another store had joined first, the late store's cache went out of reach instead.

**Cause.** The router had begun a second cache for the same keys, and a tenant had one root. Whichever cache `Origins` preferred, the other was lost.

**Fix.** No cache is given up. `Ledger::rivals` lists the caches that the same keys reach under other origins, and the router prepares the request for each and takes the one that has most of the prompt. The ranking now decides only where new prompts go. A purge or a hand-over ends them all, as before.

**Tests.** `test_a_late_stores_cache_and_the_one_begun_meanwhile_both_hit` and the next test in `tests/test_rival_ledgers.py`.

**Cost.** Every request makes one more look at the ledger. A tenant with rival caches has its prompts read once for each, up to four, and has a memo for each. That lasts as long as the ledger, and we did not measure it. `/explain` shows only the preferred cache. A prompt of under a chunk that lies only in a store is not indexed, so it is found only in the preferred cache.

**Other ways.** Letting the warm cache win only moves the loss to the store's. Leaving the origin out of block keys would bring purged blocks back within reach in engines once every ledger is lost.
