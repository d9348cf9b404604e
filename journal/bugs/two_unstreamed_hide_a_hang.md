# Two unstreamed hide a hang

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too.

**How it showed.** Two unstreamed requests in a hung engine with events and no gauges get nothing by 10 s; one alone gets its 429.

**Cause.** `is_missed` applies only if `decoding() == 1`, and `may_decode_unseen` then allows five minutes.

**Fix.** None has been tried.

**Test.** `two_unstreamed_hide_a_hang` in `tests/test_open_engines.py`, which is expected to fail.
