# Slow request stalls many engines

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: new; 9bb35fe stops at two.

**How it showed.** One request that hangs engines reaches four of five when each has an earlier stream waiting, as for a grammar, and decodes nothing.

**Cause.** `blame` takes the step to have begun at the last step seen, up to 1 s before, so the culprit gets `AskOthers`.

**Fix.** None has been tried.

**Test.** `slow_request_stalls_many_engines` in `tests/test_open_engines.py`, which is expected to fail.
