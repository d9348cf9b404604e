# A router that stalled now and then never left a frozen worker

**Found by** an independent test of the fixes (by a model).

**How it showed.** The router stood still for 0.5 s in every 2 s. A new request at a frozen worker got 429, and a stream
waited 12.5 s.

**Cause.** Each stall began the 2 s of silence afresh.

**Fix.** Only the stall itself is left out of the silence.

**Test.** `test_a_router_that_stalls_now_and_then_still_leaves_a_frozen_worker` in `tests/routing/test_router_pauses.py`.

**Cost.** None.
