# Two unstreamed hide a hang

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too.

**How it showed.** Two unstreamed requests in a hung engine with events and no gauges get nothing by 10 s; one alone gets its 429.

**Cause.** `is_missed` applies only if `decoding() == 1`, and `may_decode_unseen` then allows five minutes.

**Fix.** Each request is now judged by itself: one whose prompt the engine must publish, and has not, is not being decoded, however many others there are. A hit in such an engine still looks like an answer, and is kept.

**Cost.** The bridge notes for each unstreamed request whether its prompt must be published, and compares that with the engine's last event at each review. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_a_hung_engine_with_events_holds_no_two_requests_past_ten_seconds` in tests/bridges/test_places.py.
