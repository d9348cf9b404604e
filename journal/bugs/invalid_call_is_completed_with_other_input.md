# A response completed a call with an input that the model had not given

**Found by** an independent test (by a model), on live vLLM with Hermes's parser.

**How it showed.** The model left a line end or a quote unescaped in a streamed call. A custom tool's completed call then had the router's own wrapper, `{"input": …}`, as its input, which a client would run. A `tool_search` call had `{}`.

**Cause.** Both fell back on a default when the arguments did not parse.

**Fix.** A custom tool's input is the object's string, a string alone, or bare text. Any other finished call is a 502, and a cut one has an empty input. A search gets `{"INVALID_JSON": …}`, as a message does.

**Test.** `test_a_response_completes_no_call_with_an_input_that_the_model_did_not_give`.

**Cost.** A model that gives the member another name now causes an error. Before, its client might have complained to it, and let it try again.

**Rejected.** Mending the JSON. An unescaped quote has more than one reading.
