# A batch to embed is counted past its deadline (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** An idle SGLang with a window of 512 refused 2,048 texts of 150 words with a 429, after 9.3 s and about 1,500 counts of 5 ms. The engine embeds them in 1 s. With 2 ms a count the batch took 6.8 s, and with no delay 1.8 s.

**Cause.** `measure_prompts` makes one call for each text with more bytes than the window has tokens, in turn, before the job is queued. That time counts as waiting.

**Proposed fix.** SGLang's `/tokenize` takes a list. An engine that is no larger than its model's window needs no count for an embedding, which has no limit to lower.

**Test.** `test_a_batch_to_embed_is_not_counted_a_text_at_a_time`, in `tests/bridges/test_open_counts.py`, is expected to fail. It counts the calls, and not their time.
