# A chat that was made from a stream differed from the engine's own

**Found by** an independent test (by a model), on a live vLLM. It came with [the fix that asks engines without gauges for streams](one_seat_engine_loses_long_answers.md).

**How it showed.** With `--disable-log-stats` and the parser `qwen3_coder` or `glm47`, a chat without tools had `""` in place of `null`, or kept the text after a call.

**Cause.** Those parsers work on chats without tools too, and differently in a stream. The bridge's trial has only plain text, on which the two agree.

**Fix.** The bridge offers a vLLM a tool, and makes its chats from streams only if it replies that it needs `--tool-call-parser`.

**Test.** `test_chats_are_assembled_only_on_a_vllm_without_a_tool_parser`.

**Cost.** One more trial, of one token. On a vLLM with any tool parser and no gauges, unstreamed chats [wait unseen](unstreamed_request_waits_unseen.md), as in 0.2.0.
