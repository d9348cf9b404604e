# A call that was cut was marked as complete

**Found by** an independent test (by a model), on live vLLM.

**How it showed.** A model wrote a call, a sentence, and a second call in which it met its limit. A Responses stream gave that call as `completed`, without its last argument.

**Cause.** Text from between calls is written after all of them, and only the last item is marked as incomplete. The parser had closed the call's JSON.

**Fix.** If an answer runs out within a call, the waiting text goes before that call.

**Test.** `test_a_call_that_was_cut_after_some_text_is_not_called_complete`.

**Cost.** None.
