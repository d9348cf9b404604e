# Hung spare displaces live attempt

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: the cause is new; 9bb35fe answers in some runs, 1 of 4 of this test.

**How it showed.** A request meets a hung engine, then needs one 6 s step on a healthy one. It is cancelled there at 3 s, begins again on a third and gets 429.

**Cause.** `stalled` no longer counts the first stall, and `spare.get_or_insert` keeps the hung attempt and drops the live one.

**Fix.** None has been tried.

**Test.** `hung_spare_displaces_live_attempt` in `tests/test_open_engines.py`, which is expected to fail.
