# Slow prompt swaps places

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too.

**How it showed.** In a first-come engine that is decoding, an overdue stream whose blocks are being published has an unstreamed request behind it. The stream gets 429 at 9.3 s, and the unstreamed one waits past 10 s.

**Cause.** `is_silent` makes the first `Passed` and the second `Taken`.

**Fix.** The rule in [who_waits_in_an_engine](who_waits_in_an_engine.md) replaced the guess. A stream that was counted while nobody waited, or whose blocks are published, has its seat however overdue it is.

**Cost.** That of [the rule](who_waits_in_an_engine.md): probes of one token, and requests in doubt that wait late. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_an_unstreamed_request_behind_a_slow_prompt_waits_ten_seconds` in tests/bridges/test_places.py.
