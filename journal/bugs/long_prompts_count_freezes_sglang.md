# Counting an overlong prompt freezes SGLang (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** A legal body of 15 MB froze two engines in turn, and another tenant lost 8 of 8 sampled streams with `engine_lost`. The sender got a 429. Sent straight to an engine, it got a 400 and the longest gap was 0.1 s. The scripted engine froze for 0.63 s a MB, as long as Hugging Face's tokeniser took.

**Cause.** SGLang tokenises a chat on another thread, but runs `/tokenize` on its event loop, which stops its streams and `/health`. `measure_prompts` in `crates/bridge/src/relay/window.rs` sends it the whole body, with no bound on its size and without `CountTurns`. The count shows no progress, so the router tries the next engine. With no `max_tokens`, `Service::guess` in `crates/api/src/counting.rs` has a refused prompt counted for the bill, also with no bound. That cut 3 of 8 streams in one run.

**Proposed fix.** Past `most_counted_bytes`, count nothing: send the request as it is, or refuse it. See also [the wider fix](fitting_prompt_tours_while_counted.md).

**Test.** `test_a_prompt_that_is_far_too_long_is_not_counted`, in `tests/bridges/test_open_counts.py`, is expected to fail. It shows the count in `measure_prompts`, and not the freeze or the second path.
