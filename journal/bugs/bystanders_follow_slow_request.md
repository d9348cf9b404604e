# Requests behind a slow one followed it, and were refused

**Found by** an independent test of the fixes for stalls (by a model).

**How it showed.** One request took a step of 13 s on any engine. Those behind it shared its opening, asked the same second engine, and got 429 beside two healthy ones.

**Cause.** Every request in a stalled engine counted as a possible cause, and such a request may reach only two engines.

**Fix.** The bridge says whether a request may be the cause. It cannot be if it was sent 0.1 s after a stream that still waits for the same step, or when the engine had already been silent for 1.5 s. Such a stall is not counted against it.

**Cost.** A request that is cleared wrongly can stall more than two engines, and the bridge's report of a stall has one more field. The first fix's part in the router was timed only [together with the other fixes](../cost-of-fixes.md). The bridge's part and the second fix were not timed.

**Test.** `test_requests_behind_a_slow_one_are_answered_though_they_follow_it`, which also holds the slow request to two engines.

**A second fix.** An engine that owes a stream its next token begins each step as the last ends. So if a stall cut a stream short, a request that was sent 0.3 s after its last token is cleared too, where it took 1.5 s.
The test is `a_request_that_came_after_a_stream_was_cut_short_is_not_the_cause_of_that_stall`. A stream that falls silent for a tool call just before the true cause comes can clear that wrongly, on that one engine.

**A third fix.** The test failed in 9 of 60 runs, with 20 at once on four cores. Logs of each arrival showed that the refused requests came 0.3 to 1.3 s after the slow one, and should have been cleared.
A stream that has waited in the engine's queue clears nobody, and it has waited if the engine counts more waiting requests than were sent after it. But a stalled engine goes on counting those that were answered elsewhere and cancelled. So the first bystander to escape cost the rest their alibi.
Counts that are read during a stall no longer say who has waited, and 60 runs of 60 then passed. The test is `a_bystander_stays_cleared_when_others_leave_the_stall`.

**Given up, since no fix is possible.** A request that is in the slow step of both engines cannot be told from the cause. An earlier unstreamed request clears nobody, since it may be decoding, and the slow request would then be cleared and stall a third engine.

A request that leaves a stall now prefers an engine to which nobody is bringing its opening, so bystanders and the cause part ways where there are engines enough. The open test cannot pass beside `test_a_slow_step_cuts_no_answer_and_its_request_reaches_two_engines_at_most`. In both, two engines in turn stall as the request arrives. One needs a third engine to be asked, and the other forbids it. Stalling a whole fleet is worse than one refusal.
