# A request that was handed back hit the blocks of its own first try

**Found by** the project's fault check, with `--bridged --only slow-fleet`.

**How it showed.** While all engines ran at 40% of their pace, 2 to 17 answers reported cached tokens that no other request had sent. The check calls that a breach between tenants. Every such answer was right, so the blocks were the tenant's own.
At 529663b, `--bridged --only overload,delay` had two such hits in 33,093 requests, so `test_engines_refuse_nothing_after_an_overload_or_for_a_longer_route` could fail outright.

**Cause.** A bridge hands jobs back to free a seat, some of them after their prompts have been computed. Their routers may send them to the same engine again, which counts those blocks as hits.
A build with a log line at each hand-back showed it. One stream had taken the last seat and was handed back, returned 1.7 s later, and hit 6,640 tokens where 6,000 had been cached.
That run had 58 hand-backs and 6 returns. Two runs of the overload had 5 hand-backs at the same two places and no return, so its two hits are inferred to have this cause. A cancel or a broken link has the same effect.

**Fix.** A bridge remembers what its engine held of each of the last 16,384 requests when it was first given that request. It knows a request by its rank, which every try shares.
A later try reports no more than that, and what the plug-in has loaded for it, in its usage, its header and the router's accounts.

**Failed at first.**

- 5559b8f made such hits an expected failure in the overload's test. A second reader (a model) found that it would then pass any excess hit, so that was undone.
- With the limit alone, a first try that was cancelled or lost its link was charged twice: by its own report, and again in the answer's head. A returning try now reports that it has computed nothing, and its router leaves it at that.

**Rejected.** The router's `cached_anywhere` as the limit. It covers other engines' blocks, which this one may have had to compute for the first try.

**Tests.** `test_a_request_that_returns_to_an_engine_saves_only_what_was_cached_before`, and `test_requests_in_a_slowed_fleet_of_engines_hit_only_what_others_sent`.

**Cost.** About 1 MB in a bridge, and one insertion for each request. A request that returns gets no discount for blocks that its bridge did not know of at the first try, or that another request has brought since.

**Left.** A first try [in another engine that shares its cache](own_try_in_shared_cache.md). From reading, a slice that fails after part of it was computed can count as cached too.
