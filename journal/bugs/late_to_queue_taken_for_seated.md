# Late to queue taken for seated

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too.

**How it showed.** An unstreamed request that takes 3.5 s to join its engine's queue, as while a picture is fetched, then waits with no bound (nothing by 20 s), though the gauges count it as waiting.

**Cause.** `served` grows while the gauges count it nowhere, so it passes `SEATED` and is never looked at again.

**Fix.** The rule in [who_waits_in_an_engine](who_waits_in_an_engine.md) replaced the guess. Time alone seats nobody. What was set aside in doubt is taken back, at the router too, once the request proves to be waiting.

**Cost.** That of [the rule](who_waits_in_an_engine.md): probes of one token, and requests in doubt that wait late. The time that a bridge reports as set aside can now fall, which brings a request's deadline forward. The router's part was timed only [together with the other fixes](../cost-of-fixes.md), and the bridge's not at all.

**Test.** `test_an_unstreamed_request_that_is_slow_to_join_the_queue_waits_ten_seconds` in tests/bridges/test_places.py.
