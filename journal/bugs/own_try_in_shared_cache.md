# A request that moves between engines with one cache hits its own first try

**Found by** a model, while fixing [the same in one engine](own_first_try_counts_as_hit.md). It was repeated with scripted engines only.

**How it shows.** One engine computes a prompt and then turns the request down. The next finds those blocks in the cache that they share, and they are reported and charged as cached. The answer is right, and the blocks are the tenant's own.

**Cause.** Only the router knows of the first try, and only the second bridge rewrites the engine's usage.

**Fix.** The router keeps what its earlier tries may have computed, and what was known to be cached before them. A hit counts only beyond the first, though never less than the second. The order carries both, so that the bridge
can rewrite the client's usage, and the router does the same to its header and its log, for stand-ins too.

**Considered.** The first try's hit as a plain ceiling. It would also cap a request that was merely refused by a full queue, whose hits the router may not foresee. Capping the counts that the bridge sends the router
charged the prompt twice, once for each try, so those stay true and the router moves the tokens itself.

**Test.** `test_a_request_that_moves_within_one_cache_saves_nothing_by_that`.

**Cost.** An engine does not say how far it got with a request that it turned down. If it had computed nothing, and the next engine then hits what no router knew of, that hit is not reported.

**On stand-ins** an independent check of a record (by a model) saw the same: 3 of 5 new prompts of a batch tenant moved with no fault, and reported 16,384 cached tokens. The charge included the first try, as documented. `test_a_prompt_that_moves_reports_none_of_its_first_try_as_cached` covers that. It first failed by 128 tokens, since a stand-in reports only every 1,024. Its count is now rounded up, but a try that moves before its first report still goes unnoticed.
