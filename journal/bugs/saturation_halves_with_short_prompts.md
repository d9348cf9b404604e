# Short prompts halved saturation

**Found by** an independent test (by a model).

**How it showed.** An engine that was 90% busy with prompts of 1,000 tokens had a saturation of 0.46.

**Cause.** The bridge reported predicted time. Prompts of one length cannot tell an engine's rate from its latency, so the prediction can be far too short.

**Fix.** The bridge also counts the time in which it awaits the first token of a prompt of 256 tokens or more that only computing holds up, less the quickest time of a tiny prompt. It reports the greater of the two. Unstreamed answers show no first token, and are still predicted.

**Test.** `test_an_engine_that_always_computes_short_prompts_is_full` in `tests/operations/test_figures.py`.

**Cost.** On a batching engine, the wait for the next step counts too. This was not measured on a real one.
