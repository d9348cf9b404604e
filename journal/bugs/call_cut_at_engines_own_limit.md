# An unstreamed call that vLLM has cut or aborted arrives as a finished one

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `qwen3_coder`.

**How it showed.** A call reached the engine's own `max_new_tokens`, or the engine was paused. The client was told to run `write` with no content.

**Cause.** Once it has parsed a call, vLLM's whole response says `tool_calls` in place of any other reason. Its streams keep the true one.

**Still open**, as `cut_call_in_whole_chat`, in Messages, Responses and chat completions. In the first two, a call that reaches the request's own limit or the window is noticed from its count of tokens.

**Tried.**

- Converted requests that may call a tool asked for a stream, which the bridge gathered. That was undone: see [gathered_stream_garbles_answers](gathered_stream_garbles_answers.md). Putting a chat completion together from a stream would lose the same.
- On vLLM 0.32.0, a cut call and a whole one without that parameter have the same message, `finish_reason` and `stop_reason`. With `return_token_ids`, only the whole one ended with the model's end token. To use that, a bridge must learn that token, take the ids of the prompt and the answer out of each response, and allow for parsers whose ids vLLM withholds under `include_reasoning: false`. That has not been built, and is the next thing to try.

**Test.** `test_a_call_that_reaches_the_engines_own_limit_is_not_finished`, `test_a_converted_call_that_the_engine_aborts_is_not_finished` and `test_nor_is_one_in_an_unstreamed_chat` are expected to fail.
