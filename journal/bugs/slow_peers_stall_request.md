# Slow links between routers made a prompt of 3 s take 9.3 s

**Found by** an earlier check of the promises (by a model).

**How it showed.** Eight routers divided the index, with a round trip of 1.3 s between them. First tokens came at the
deadline, on an idle fleet.

**Cause.** The router waited 1.2 s for its peers before every message of the job that might need a lookup. A long job
sends nine, and its first token queued behind them.

**Fix.** The 1.2 s are now for all of a request's lookups together, until its next token. The same prompts took 4.2 s.

**Tests.** `test_slow_links_between_routers_cost_a_request_one_wait` in `tests/routing/test_waits.py`.

**Cost.** A request that has used that time up is placed on what its router knows, and may miss the cache.
