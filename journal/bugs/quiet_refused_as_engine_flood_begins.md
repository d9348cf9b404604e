# A quiet tenant was refused as a flood reached a new bridge

**Found by** the project's runs of fairness through bridges.

**How it showed.** A few of a quiet tenant's requests got 429 in a flood's first seconds. Those runs were not traced. On a scripted engine, a short request is always refused behind a bridge's first prompt of 20 s.

**Cause.** A bridge slices prompts only once an answer has shown that routers and the engine agree on tokens. So a new bridge gave the engine a flood's first prompts whole.

**Fix.** Until an answer has shown that, the bridge asks the engine for the tokens of each prompt that it would slice, and slices it if they are the router's. A prompt of token ids needs no question.

**Tests.** `test_a_quiet_tenant_is_answered_as_a_flood_of_long_prompts_reaches_an_engine` and `test_a_first_long_text_is_sliced_only_if_its_engine_makes_the_same_tokens` in `tests/overload/test_fairness.py`.

**Cost.** Up to 0.5 s for those first prompts.
