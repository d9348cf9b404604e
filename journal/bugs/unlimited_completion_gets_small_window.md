# A completion with no limit was routed as if it had 16 tokens

**Found by** an independent test (by a model), on live llama.cpp with windows of 1,024 and 2,048.

**How it showed.** A completion of 895 tokens with no `max_tokens` ended after 129 tokens at the small engine, while the larger idled. One with an `n_predict` of 300 did too.

**Cause.** The router took vLLM's and SGLang's default of 16 tokens for every engine's. It also read null as no field, and -1 as 1.

**Fix.** The default counts only if the field is absent and all of the model's engines have it. Otherwise the request is placed like a chat without a limit. So is one whose limit is negative, or is passed by its `n_predict`.

**Cost.** Such completions use only the largest windows, even with a small `n_predict`, unless routers have `--answer-room`.

**Tests.** `test_a_completion_that_may_fill_a_window_gets_the_largest` and `test_a_completion_that_vllm_ends_after_16_tokens_may_take_any_window`.
