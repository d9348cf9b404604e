# A call that ran out in a parameter arrived as a finished one

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `qwen3_coder`.

**How it showed.** An unstreamed answer reached `max_tokens` inside a call. The client was told to run `write` with a path and no content.

**Cause.** vLLM's unstreamed response says `tool_calls` whenever it parsed a call, and its parsers of tags leave out the parameter that was cut. The router doubted a call at the limit only if its arguments were empty or not valid JSON.

**Fix.** Any unstreamed answer with a call that has reached its `max_tokens`, or the model's window, has run out. A stream shows a cut by its unclosed JSON.

**Test.** `test_a_call_that_runs_out_in_a_parameter_is_not_finished` and `test_a_call_that_fills_the_window_is_not_finished`.

**Cost.** A call that ends on its very last token is reported as cut. The window is the model's largest, so a call that fills a smaller engine's is still missed.
