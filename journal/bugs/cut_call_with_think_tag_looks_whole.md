# A cut call with `</think>` in an argument looked whole

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** An unstreamed message on SGLang met its stop sequence within an argument, after a `</think>` in that argument. The client got `tool_use` with half of a file.

**Cause.** `judge` drops all before the last `</think>`, and so dropped the call's opening tags and could not tell. SGLang names no stop there, and the router then wanted proof of a cut.

**Fix.** Values with that tag are taken out before the split, as those with a call's tags were. And if the model's text has one of the client's stop strings, the calls must be shown to be whole, as when an engine names the string.

**Cost.** A whole call in a form that `judge` does not know, followed by a stop string, is reported as cut on SGLang too. A stop token still cuts only by proof, which is lacking if the parser has left out the argument with the tag.

**Test.** `test_a_closing_tag_of_thought_in_an_argument_hides_no_cut`, in `tests/api/test_open_finds.py`.
