# Hung spare displaces live attempt

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: the cause is new; 9bb35fe answers in some runs, 1 of 4 of this test.

**How it showed.** A request meets a hung engine, then needs one 6 s step on a healthy one. It is cancelled there at 3 s, begins again on a third and gets 429.

**Cause.** `stalled` no longer counts the first stall, and `spare.get_or_insert` keeps the hung attempt and drops the live one.

**Fix.** Every stalled attempt stays open, up to three beside the latest, and the first to begin answers. That alone did not pass the test. The request seems to have followed an earlier one out of the hung engine, drawn by their opening, and waited in the next bridge for its blocks. So a request that leaves a stall prefers an engine to which nobody is bringing its opening. That costs a crowd on one opening a recompute at each engine.

**Test.** `test_a_request_that_has_left_a_hung_engine_may_take_one_slow_step_at_the_next` in tests/bridges/test_places.py.
It has under a second to spare, and passed 24 of 24 runs with 14 tests at a time on two cores.
