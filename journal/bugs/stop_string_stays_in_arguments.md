# A stop string stays in the call that it cuts (partly open)

**Found by** trials of [stop strings](../stop-strings.md) on live vLLM 0.32.

**How it showed.** Some parsers make JSON of values that the model writes bare, and close a call that is cut. A stop string with a new line or a quote stayed in the arguments, escaped. So did one with no letter or digit.

**Cause.** The bridge sought only the string itself, and took all punctuation for the parser's. Removing an escaped one blindly could damage a call in which the model wrote that escape itself.

**Fix.** The bridge has the answer's last 64 tokens spelt. If they hold the stop string and not its escaped form, the parser made that form, and it is removed [if only the call's closing follows it](stop_after_call_eats_argument.md). Only JSON's own punctuation is now taken for the parser's. The fix was not run on a live engine.

**What remains.** A stop string such as `]]` cannot be told from what a parser adds to close a call, without reading the arguments as the parser has. One of which the parser drops a part, such as a value's last new line, keeps the rest.

**Cost.** One call to `/detokenize` for such an ending.

**Test.** `test_a_stop_string_is_taken_out_of_the_call_that_it_cuts`. `test_a_stop_string_of_jsons_own_punctuation_is_taken_out_too` is expected to fail.
