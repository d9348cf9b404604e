# A stream with `logprobs` was taken for movable, and cut at a smaller window

**Found by** an independent test (by a model), on live llama.cpp with windows of 1,024 and 2,048 and no `--tokenizer`.

**How it showed.** A greedy streamed chat with `logprobs` ended with `length` after 24 of 60 tokens, beside the idle larger engine. That befell 8 of 16, and none without `logprobs`. 0.2.0 cuts them too.

**Cause.** The router took every greedy or seeded stream for one that can move, so it let it begin in the smaller window. A bridge moves a stream that shows its tokens only if it has their ids.

**Fix.** The router's `can_move` has the bridge's rule, so such a stream begins in the larger window, like others that cannot move. What [remains open for those](guessed_count_cuts_answer.md) holds for it too.

**Cost.** Where windows differ, these streams fill the larger engines first. So do greedy or seeded ones whose client asks for `return_token_ids`, though on vLLM those could move.

**Test.** `a_stream_that_shows_its_tokens_can_move_only_with_their_ids`.
