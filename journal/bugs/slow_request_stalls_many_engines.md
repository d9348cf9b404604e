# Slow request stalls many engines

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: new; 9bb35fe stops at two.

**How it showed.** One request that hangs engines reaches four of five when each has an earlier stream waiting, as for a grammar, and decodes nothing.

**Cause.** `blame` takes the step to have begun at the last step seen, up to 1 s before, so the culprit gets `AskOthers`.

**Fix.** An earlier stream clears a request only if it came with or after the engine's last step, and was never counted as waiting. A request is in four stalled engines at most, whatever clears it. A stream that is fetching a picture, and came in the second before the stall, can still clear the cause on that engine.

**Cost.** Fewer bystanders are cleared, and one that is not may ask only two engines. A request can hold attempts open in four engines, where it held two. The router's part was timed only [together with the other fixes](../cost-of-fixes.md), and the bridge's not at all.

**Test.** `test_a_request_that_stalls_engines_reaches_two_though_streams_wait_in_them` in tests/bridges/test_places.py.
