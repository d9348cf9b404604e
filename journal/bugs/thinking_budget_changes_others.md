# One request's thinking budget changed other requests' answers

**Found by** an independent test (by a model) of 0.3.0, on live vLLM 0.32.

**How it showed.** After a request with `thinking_token_budget` was aborted, 2 of 100 other greedy answers changed, with no router. A bridge passed that field from any tenant, and Messages' `budget_tokens` becomes it.

**Cause.** It is in vLLM's `v1/sample/thinking_budget_state.py`, by reading. When a request leaves the batch and another is moved into its row, `sync_batch` replaces that row's state only if the newcomer has a budget too. Otherwise the newcomer inherits it, and has its thinking closed. The wheels of 0.32 and 0.33 have that code. Those of 0.34 to 0.36 lack the file, and 0.36's sampler sets each row as its request is added.

**Fix.** For each request with a budget, the bridge asks for `/version`. Unless that is 0.34 or later the request is not sent, [the other engines are tried](budget_refused_beside_fit_engine.md), and the client gets a 400 if none takes it. Dropping the field would have let the model think past the client's limit unannounced. The fix was not run on a live engine.

**Cost.** Budgets no longer work on vLLM before 0.34, even with its newer model runner, or behind a gateway that hides `/version`. Claude Code's budget is never sent, and so is not affected. Other requests with one take a further call to the engine.

**Test.** `test_no_budget_reaches_a_vllm_that_may_apply_it_to_others`.
