# A stranger's cancelled prompt went unnoticed

**Found by** an independent test (by a model).

**How it showed.** With its bridge stopped, a stranger hung up on llama.cpp with `--metrics` during a prefill. The tenant then hit 256 of those tokens.

**Cause.** The engine's use was the largest of its counts. That is the count of prompt tokens, which leaves out an unfinished prompt.

**Fix.** llama.cpp's counters and its latest task's number are added, so a rise in any shows.

**Test.** `test_a_large_count_of_tokens_does_not_hide_a_strangers_cancelled_prompt`.

**Cost.** None.
