# An unstreamed chat on SGLang lost log-probabilities

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** 7 of 11 entries came, and nothing showed the loss.

**Cause.** The response was [folded from a stream](../folding.md). Without a parser, SGLang sends no event for a step that adds no text, and drops that step's entries.

**Fix.** Such a chat is asked for whole. The fix was not run on a live engine.

**Cost.** It counts as begun once it has a seat.

**Test.** `test_sglang_is_asked_for_a_chats_log_probabilities_whole`.
