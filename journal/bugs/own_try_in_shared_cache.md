# A request that moves between engines with one cache hits its own first try (open)

**Found by** a model, while fixing [the same in one engine](own_first_try_counts_as_hit.md). It was repeated with scripted engines only.

**How it shows.** One engine computes a prompt and then turns the request down. The next finds those blocks in the cache that they share, and they are reported and charged as cached. The answer is right, and the blocks are the tenant's own.

**Cause.** Only the router knows of the first try, and only the second bridge rewrites the engine's usage.

**Why it is open.** The order would have to carry a limit, which changes the wire, or routers would have to rewrite engines' responses. Neither was built.

**Test.** `test_a_request_that_moves_between_engines_with_one_cache_saves_nothing_by_that` is expected to fail.

**On stand-ins** an independent check of a record (by a model) saw the same: 3 of 5 new prompts of a batch tenant moved with no fault, and reported 16,384 cached tokens. The charge included the first try, as documented. That case has no test of its own.
