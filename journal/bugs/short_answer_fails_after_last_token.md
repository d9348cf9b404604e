# A short answer fails between its last token and its usage (open)

**Found by** an independent test (by a model), on live vLLM 0.32. The cause is from a reading of the code.

**How it shows.** The engine was lost just then, before anything had been sent. The client got the text, a finish reason and an error, and no other engine was asked. A longer answer moves.

**Cause.** `Outbox::await_end` holds the end back only if the stream `can_move`, and not if it could simply begin again.

**Proposed fix,** not tried. Use `may_go_elsewhere` there.

**Test.** `test_an_answer_that_has_not_begun_outlives_a_loss_after_its_last_token`, which is expected to fail.
