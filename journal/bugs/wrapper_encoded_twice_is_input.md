# A custom tool's wrapper that was encoded twice passed as its input

**Found by** an independent test (by a model), as a lead, and then repeated on live vLLM 0.32 with Hermes's parser.

**How it showed.** The model wrote its `arguments` as a string that held `{"input": "ls -l"}`. The completed call had that JSON as its input, whole and streamed, and a client would run it.

**Cause.** [A string alone](invalid_call_is_completed_with_other_input.md) was always taken for the input.

**Fix.** A string that begins with `{` is read as the arguments. So it gives its `input`, or else an error. The live engine's call then had `ls -l`. An `input` within the object is never read again.

**Test.** `test_a_custom_tools_wrapper_is_not_its_input_though_it_is_encoded_twice`.

**Cost.** A model that gives an input which begins with `{` as a string alone now causes a 502, as it already did with bare text.
