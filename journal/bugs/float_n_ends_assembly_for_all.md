# One request with `"n": 2.0` ends assembling for everybody

**Found by** an independent test (by a model), on live vLLM without gauges.

**How it showed.** After that request, no tenant's unstreamed completion was watched as a stream.

**Cause.** vLLM reads `2.0` and `"2"` as 2, and the bridge read them as no count. It gave the request one seat, and took the second choice as a sign that the engine's streams differ from its whole responses.

**Fix.** The bridge reads `n` as it already read `max_tokens`, with one function for both.

**Test.** `each_prompt_of_a_batch_has_n_answers`.
