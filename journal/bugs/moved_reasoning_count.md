# A moved answer's count of reasoning can be off

**Found by** an independent test (by a model), with vLLM's `qwen3` parser.

**How it showed.** `reasoning_tokens` was 1 or 2 away from that of an unbroken answer. The text and all other counts were right.

**Cause.** The new engine counts only what it writes, so the bridge works out the rest by the parser's rules. It does not know which tokens give that parser no text, as special ones do,
and it looks for the opening tag only among the first four.

**Still open.** No fix for those two was tried.

**Test.** `test_a_moved_answer_counts_reasoning_that_has_a_special_token_as_an_unbroken_one_does`, which is expected to fail.
