# A step that ended before the last call kept a request on a slow engine

**Found by** an independent test of [the last call](second_ask_blocks_next_request.md) (by a model). It was a regression of that fix.

**How it showed.** One of two engines took 6 s for each step. A prompt of two steps had its first token after 10.3 to 12.5 s, while the other engine idled.

**Cause.** The router asks only when a bridge reports a stall. The first step ended just before the last call, and the second was no stall for another 3 s.

**Fix.** Once a bridge has advised a request to ask another engine, a silence of 0.9 s is enough for it to do so again. The request then began after 7.3 s.

**Rejected.** Asking at the last call whatever the bridge says. An unstreamed answer that had begun to run would be computed twice.

**Test.** `test_a_request_asks_the_last_engine_in_time_though_its_slow_step_has_ended`.

**Cost.** None beyond the second ask that it would have made before.
