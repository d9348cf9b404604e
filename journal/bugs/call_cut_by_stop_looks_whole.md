# A call that a stop sequence had cut arrived as a finished one

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `qwen3_coder`.

**How it showed.** The model wrote the client's stop sequence in an argument. The client was told to run `write` with no content.

**Cause.** The parser closes the JSON, and the router doubted a whole-looking call only at the limit on tokens.

**Fix.** An answer with a call that the engine ended at one of the client's stop sequences is reported as having run out, like one with unclosed JSON.

**Test.** `test_a_call_that_a_stop_string_may_have_cut_is_not_finished`.

**Cost.** So is [one whose stop sequence came after a whole call](whole_call_before_stop_looks_cut.md), unless the model's own text shows that. An engine that does not name the sequence is not noticed, [except for SGLang](sglang_hides_stop_in_call.md).
