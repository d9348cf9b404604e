# A prompt that the engine had truncated was credited whole

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** With `truncate_prompt_tokens: 300`, vLLM computed the end of 1,024 tokens. Routers credited all of them, and the same prompt without the field missed.

**Cause.** A served prompt is credited by the router's keys where events do not show it.

**Fix.** Not if that field is below the prompt's length. Such a prompt is also not sliced, and its counts neither raise the alarm for a wrong tokeniser nor end others' credit.

**Test.** `test_a_prompt_that_the_engine_truncated_earns_no_credit_for_the_rest`.

**Cost.** A session of truncated prompts is not kept on its engine. `sglang_cuts_prompt.md` covers truncation that an engine's own flag causes.
