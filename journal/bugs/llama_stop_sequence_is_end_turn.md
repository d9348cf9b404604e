# On llama.cpp a stop sequence looked like the end of a turn

**Found by** an independent test of clients and connectors (by a model), and repeated on a live engine.

**How it showed.** A Messages answer that ended at one of its `stop_sequences` had `end_turn`, and named no sequence.

**Cause.** llama.cpp's chats say `stop` for both, and leave the string out of the text.

**Fix.** For a converted request with stop strings, llama.cpp is asked for a stream without them. The router finds them in the text, as it does for stand-ins, and then cancels the job.
The counts come from `timings_per_token`, since such a stream never reaches its usage.

**Tried first.** `verbose` would have the engine name the string, but build 9222 ignores that field in a request. Its log-probabilities are cut before the string too, and its own Messages endpoint also says `end_turn`.

**Test.** `test_llama_cpps_answer_names_the_stop_sequence_that_ended_it`. On the live engine, streamed and whole answers named the sequence, with and without a prefill.

**Cost.** The engine decodes a token or so more. A stop string within reasoning or a call's arguments does not end the answer.
