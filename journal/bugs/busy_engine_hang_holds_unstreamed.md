# A hang beside another answer held an unstreamed request for 90 s

**Found by** an independent test of the fixes for stalls (by a model).

**How it showed.** A scheduler that was decoding a stream hung in the prompt of an unstreamed request. That was refused after 90 s, where 9bb35fe took 4.

**Cause.** Any step after the request was sent, even another answer's, made all later time its own.

**Fix.** Its time is set aside only up to the engine's last step. A stall is set aside too once the answer has *begun*: two readings counted it as running, and the engine then took a step. With no gauges, the engine must have stepped 0.9 s after the first token was due. An engine that has a stream is never taken to decode unseen.

**Test.** `test_a_hang_in_an_unstreamed_prompt_beside_an_answer_holds_it_no_longer`, and for the other side `test_an_unstreamed_answer_that_has_begun_outlives_a_slow_step_of_the_only_engine`.

**Cost.** An unstreamed answer in its first second or so is refused if its engine then stalls for 9 s and no other takes it.

**Rejected.** Asking only for a step after the first token was due. A prediction of 20 ms is over before the engine has tokenised the prompt.
