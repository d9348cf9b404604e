# An unstreamed call that vLLM had cut or aborted arrived as a finished one

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `qwen3_coder`.

**How it showed.** A call reached the engine's own `max_new_tokens`, or the engine was paused. The client was told to run `write` with no content.

**Cause.** Once it has parsed a call, vLLM's whole response says `tool_calls` in place of any other reason. Its streams keep the true one.

**Fix.** A converted request that may call a tool asks for a stream, which the bridge gathers, as it does for llama.cpp's stop strings. A whole response to that is still taken.

**Test.** `test_a_call_that_reaches_the_engines_own_limit_is_not_finished` and `test_a_converted_call_that_the_engine_aborts_is_not_finished`.

**Cost.** The engine's server and the bridge handle an event for each token of such answers. Unknown kinds of engine are asked in the same way.

**What stays.** An unstreamed chat completion is passed on as vLLM wrote it. Putting one together from a stream, with its log probabilities and vLLM's own fields, has not been tried. `test_nor_is_one_in_an_unstreamed_chat` is expected to fail, as `cut_call_in_whole_chat`.
