# A call that ran out after its name looked finished

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** The answer reached `max_tokens` just after a call's name. The client got a finished call with the arguments `{}`.

**Cause.** Some parsers report `tool_calls` whatever ended the answer, and empty arguments were taken for none.

**Fix.** A last call with no arguments, in an answer that has all the tokens that it may have, counts as cut, and gets no `{}`.

**Test.** `test_a_call_that_runs_out_after_its_name_is_not_finished`.

**Cost.** A call that really takes no arguments and ends exactly at the limit is reported as cut. With no `max_tokens`, a cut at the window is still missed.
