# A call that one of the request's `stop_token_ids` had cut arrived as a finished one

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `qwen3_coder`.

**How it showed.** The model met the token inside a parameter, and the client was told to run `write` with no content.

**Cause.** Only the request's stop strings made the router doubt a call.

**Fix.** For such a token too the bridge gives the router [the model's own text](whole_call_before_stop_looks_cut.md). The answer has run out if a call's tag is open there. Clients also list a model's own end tokens, so without that proof the call stands.

Another such test found that Gemma's pair of tags was not read (`gemma_call_cut_by_stop_token`). It is now. In a format without paired tags, only unclosed JSON shows such a cut.

**Test.** `test_so_does_a_stop_token_of_the_clients`.

**Cost.** One `/detokenize` for an answer that ends at such a token.
