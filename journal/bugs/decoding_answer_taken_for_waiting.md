# An answer that was being decoded was cancelled as waiting

**Found by** an independent test of the fixes for stalls (by a model).

**How it showed.** An engine kept one request waiting and let a later, unstreamed one pass. That got 429 at 9.3 s, after 460 of its 600 tokens.

**Cause.** A gauge says how many requests wait, and the bridge took them to be its latest.

**First fix.** It tried two orders: the latest first, and those that may have been passed first. These are streams whose token is overdue while the engine decodes, and requests that went on waiting while the count of running ones rose with no seat freed. An unstreamed answer is waiting only if both orders say so.

**Test.** `test_an_unstreamed_answer_that_has_passed_a_waiting_request_is_kept`.

**Its cost.** When an unstreamed request is passed by another, or by a steady flow of streams, all are kept, so the one that waits can pass ten seconds, as it did at 9bb35fe. If a seat is freed within the same reading, the pass is not seen, and the later one can still be blamed.

**Second fix.** The rule in [who_waits_in_an_engine](who_waits_in_an_engine.md) replaced the guess. A probe shows that the first is being passed, and a newcomer that raises only the count of running requests has its seat. `test_an_unstreamed_request_that_an_unstreamed_answer_has_passed_waits_ten_seconds` now passes. If seats are freed all the while, the doubt remains and both are kept.

**Rejected.** Keeping the blame on whichever request waited first. In a full engine the oldest takes a freed seat just as the bridge sends another, so the counts stand still and a running answer would be cancelled. Keeping it only on one that had been overtaken refused it in time in five runs of seven beside ten streams a second. That was taken out again, since one stale count could then cancel a running answer.
