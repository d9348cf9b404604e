# An unstreamed call that vLLM had cut or aborted arrived as a finished one

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `qwen3_coder`. It was listed as `cut_call_in_whole_chat`.

**How it showed.** A call reached the engine's own `max_new_tokens`, or the engine was paused. The client was told to run `write` with no content.

**Cause.** Once it has parsed a call, vLLM's whole response says `tool_calls` in place of any other reason. Its streams keep the true one.

**Fix.** For such a request the bridge sets `return_token_ids`, and takes the ids out again, changing no other byte. An answer with no `stop_reason` is whole only if its last id is the model's end token.
No page of vLLM's names that token, so the bridge has the model write just that id (`allowed_token_ids`), and sees whether it stops. It remembers the one that does.
A cut answer has run out if it is at the request's limit, the window or the engine's limit, which vLLM names when it refuses a huge `min_tokens`. Otherwise it was aborted, and is asked for again.

vLLM withholds ids under `include_reasoning: false`, so the bridge asks for the reasoning too, and takes it out.

**Two bugs that it caused,** found by another such test. In a full engine the question about the end token waited behind another client's long answer, and so did the first call (`first_call_waits_for_others_answer`).
After a second without a reply, or an error, the token's spelling now decides. And a limit of `58.0` was not read, so running out looked like an abort (`limit_written_as_float_looks_aborted`).

**Tried.** Asking for a stream and gathering it was undone: see [gathered_stream_garbles_answers](gathered_stream_garbles_answers.md).

**Test.** `tests/api/test_cut_calls.py`. On live vLLM with `qwen3_coder` and `hermes`, cuts at both limits gave `length`, an answer that a pause had aborted was made again, and a whole response had the same bytes as the engine's own.

**Cost.** The engine writes the prompt's ids, about 6 bytes each, for unstreamed chats with tools. One step of the model for a bridge's first call, and one for each cut call.

**Two more that it caused** are [on a full engine and on vLLM 0.11](end_token_misjudged.md). What stays is [cut_call_without_ids](cut_call_without_ids.md).
