# White space after a moved call can be lost

**Found by** an independent test (by a model), with the scripted engine. No live parser has shown it.

**Cause.** Qwen's parser drops white space around calls unless it has seen words. A new parser that begins before a later call takes the end of the earlier one for words, so the bridge dropped that space itself. It could not tell which kind of parser it had, until some space had come after a call.

**Fix.** The guess is gone. If the answer has had no words and no such space, the new engine begins at the tag that opens the call, so its parser sees no words either, and keeps or drops space as the first did. If it does see some, or there is no such tag, the answer is repeated from the first call. That was always exact, but makes the pause several times as long.

**Tests.** `test_white_space_after_the_last_call_is_kept_without_repeating_the_others`, and the cases "a line after the calls" and "dropped lines", in `tests/bridges/test_moved_streams.py`.
