# White space after a moved call can be lost

**Found by** an independent test (by a model), with the scripted engine. No live parser has shown it.

**Cause.** Qwen's parser drops white space around calls unless it has seen words. A new parser that begins before a later call takes the end of the earlier one for words, so the bridge drops that space itself. It cannot tell which kind of parser it has, until some space has come after a call.

**Why it is open.** Repeating from the first call is exact, but it makes the pause of most answers with parallel calls several times as long.

**Test.** `test_white_space_after_the_last_call_is_kept`, in `tests/test_moved_streams.py`.
