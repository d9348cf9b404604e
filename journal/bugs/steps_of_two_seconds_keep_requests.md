# A small stream stayed in an engine with slow steps until it was refused

**Found by** an independent test of the fixes for stalls (by a model). 9bb35fe does not have it.

**How it showed.** One of two engines began to take 2 s for a step. A prompt of 12,000 tokens got 429 there, while the other engine idled.

**Cause.** A request may not simply move out of an engine that has been silent for 0.9 s, since it may be the cause. It asked another only after a silence of 3 s. Between the two it did neither.

**Fix.** A small prompt with no token that has used half of its time, in an engine that is so silent, asks one other engine and keeps its place.

**Test.** `test_a_stream_in_an_engine_with_steps_of_two_seconds_is_answered_by_another`.

**Cost.** Where all engines take steps of a second or more, a prompt that waits that long may be computed twice.

**What is left.** A prompt whose blocks have shown for 4 s counts as large and stays, so one of the twelve in that test still [began late](starved_engine_earns_own_time.md). An unstreamed request whose first token is overdue cannot be told from one that runs, so it stays, and may be late. That is part of [unstreamed_request_waits_unseen](unstreamed_request_waits_unseen.md).
