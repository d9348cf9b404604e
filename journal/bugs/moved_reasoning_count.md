# A moved answer's count of reasoning can be off

**Found by** an independent test (by a model), with vLLM's `qwen3` parser.

**How it showed.** `reasoning_tokens` was 1 or 2 away from that of an unbroken answer. The text and all other counts were right.

**Cause.** The new engine counts only what it writes, so the bridge works out the rest by the parser's rules. It does not know which tokens give that parser no text, as special ones do,
and it looked for the opening tag only among the first four.

**Fix, for the tag.** The search begins behind the leading white space, of which it passes up to 63 tokens at a call to the engine each. On live vLLM 0.32, with such an answer cut after each of its tokens, with and without a stop string, 23 of 38 counts were off before and none after.

**Fix, for special tokens.** With a tool parser beside `qwen3`, a special token that we added was counted in 32 of 32 live moves, so the bridge cannot assume that one gives no text. It asks. One call spells the different tokens of the reasoning before the move. The engine then writes each that looks like a tag once more, in its place, and its usage shows whether that counts. This ran only on the scripted engine.

**Cost.** At the end of a moved stream whose reasoning has a bracket, two more calls to `/detokenize`, and a request of one token for each different special token. Only eight are asked about. As before, the count stays an estimate if the engine does not answer in 5 s.

**Tests.** `test_a_moved_answer_counts_reasoning_behind_much_white_space_as_an_unbroken_one_does`. `test_a_moved_answer_counts_reasoning_that_has_a_special_token_as_an_unbroken_one_does` and `test_special_tokens_in_reasoning_count_alike_wherever_it_moves`.
