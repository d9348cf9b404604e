# A stop string after a whole call changed its argument

**Found by** an independent test (by a model) of the fixes after 0.3.0, on scripted engines. No release had it.

**How it showed.** On vLLM, with a blank line as the stop string, a call lost an escaped blank line from early in an argument. It was still valid JSON, so a client would have run it. The whole call came in the last event.

**Cause.** [An earlier fix](stop_string_stays_in_arguments.md) looked for the model's own escape in its last 64 tokens, but then cut the last escape anywhere in that event.

**Fix.** A model writes nothing after its stop. So an escape is cut only if nothing but closing quotes, brackets and white space follows it.

**Cost.** A parser that adds more than those to a call that was cut leaves the stop string in it. The fix was not run on a live engine.

**Test.** `test_a_stop_string_after_a_whole_call_takes_nothing_out_of_it`.
