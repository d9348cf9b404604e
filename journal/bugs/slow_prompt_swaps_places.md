# Slow prompt swaps places

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too.

**How it showed.** In a first-come engine that is decoding, an overdue stream whose blocks are being published has an unstreamed request behind it. The stream gets 429 at 9.3 s, and the unstreamed one waits past 10 s.

**Cause.** `is_silent` makes the first `Passed` and the second `Taken`.

**Fix.** None has been tried.

**Test.** `slow_prompt_swaps_places` in `tests/test_open_engines.py`, which is expected to fail.
