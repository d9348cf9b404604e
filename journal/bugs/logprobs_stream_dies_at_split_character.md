# A chat with log-probabilities cannot move within a character (open)

**Found by** an independent test (by a model), on live vLLM 0.32. The cause is from a reading of the code.

**How it shows.** Of 16 sampled streams that were cut in a Chinese story, 5 ended in errors. Without `logprobs` none did.

**Cause.** `Planner::at_break` allows such a stream only its last token, which is not settled within a character. `Splice::join` calls a join lost if its first token has no text.

**Proposed fix,** not tried. Hold events back at the first bridge until their character is whole, and let a join gather such events before it judges.

**Test.** `test_a_sampled_chat_with_logprobs_moves_within_a_character`, which is expected to fail.
