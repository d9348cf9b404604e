# A long prompt that fits tours the engines while it is counted (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** Two idle SGLangs with a window of a million tokens refused a prompt of 780,000 with a 429, 9 times of 9, each after 9.3 s and about five counts. It had `max_tokens`, and routers had no tokeniser. Without `max_tokens` all were answered, but each was still counted, by a path that was not traced. `tokens_to_slice` and `Service::guess` are the candidates.

**Cause.** By the code, the count in `measure_prompts` [freezes the engine](long_prompts_count_freezes_sglang.md), here for 2.2 s, and is not the job's own time. So the router moves the job, and the next bridge counts afresh.

**Proposed fix.** Send the request uncounted, and lower the limit only if SGLang refuses it and names the length. On engines that are no larger than their model's window, that would also end `long_prompts_count_freezes_sglang`, `huge_prompt_is_called_overload`, `embedding_batch_is_counted_past_deadline` and `suffix_defeats_fitted_limit`.

**Test.** `test_a_long_prompt_that_fits_is_not_counted_before_it_is_sent`, in `tests/bridges/test_open_counts.py`, is expected to fail. It shows the count, and not the moves that follow from its time.
