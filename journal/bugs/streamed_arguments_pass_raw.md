# Streamed Messages passed on arguments that were no JSON object

**Found by** an independent test of clients (by a model).

**How it showed.** Anthropic's SDK raised, or gave a list as a call's input. Unstreamed, the same call was `{"INVALID_JSON": ...}`.

**Cause.** Only a whole message was checked.

**Fix.** A call that does not begin as a JSON object, and any call after the first, is held to the end and wrapped in the same way. One that goes wrong after its start has been passed on ends the stream with an error, before its block is closed.

**A bug that it caused,** `sound_streamed_call_becomes_invalid`, found by another such test. vLLM's Hermes parser streams the members that follow `arguments` too, which the Python SDK had ignored. They are now dropped, in Responses as well: `test_the_rest_of_a_calls_own_object_is_no_part_of_its_arguments`.

**Considered.** Holding every call, which would show nothing of a long file as it is written. Closing the JSON at the fault, after which a client would run the call with a cut argument.

**Test.** `test_streamed_arguments_that_are_no_object_are_wrapped` and `test_a_streamed_call_that_turns_out_to_be_no_json_is_not_finished`.

**Cost.** The first call's arguments are parsed once more at the end.
