# A bridge listed an engine as serving while it was on trial

**Found by** the project's checks: `test_a_lost_bridges_engines_are_taken_over_with_their_caches` failed on a crowded machine.

**How it showed.** After a takeover, `/engines` called every engine `serving`. The next request still missed its cache, since routers passed over its engine, whose trial was slow.

**Cause.** The product's. An engine stays ready during a repeated trial, so that requests may wait for it. `/engines` took that for serving, although the bridge told its group that the engine had only joined.

**Fix.** Both use one rule, and `/engines` says `joined` until the trial ends. Readiness is as before.

**Test.** `test_an_engine_is_not_listed_as_serving_while_it_is_tried_again` in `tests/tenants/test_trials.py`.

**Cost.** None. One test had waited for `serving` of an engine that ends up barred. It now asks both during that trial and after it.
