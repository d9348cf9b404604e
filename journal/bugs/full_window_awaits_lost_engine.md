# An answer that fills a smaller window fails while the largest is lost

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** The bridge of the largest engine had just been killed. Streams that filled the smaller window ended in errors, and unstreamed chats got a 503. 0.2.0 ended both with `length`.

**Cause.** Such an answer is [owed the largest window](no_room_for_answer.md), and a lost engine's still counts while it is awaited.

**Fix.** The bridge sends the end that it left out, and the router gives that if the stream cannot move, for any reason.
An unstreamed answer that would be shed, or has 2 s left, gives up its claim and begins again in any window that is nearly the largest.

**Test.** `test_an_answer_that_fills_the_largest_window_that_is_left_is_given`.

**Cost.** Such an answer first waits up to ten seconds for the largest, and an unstreamed one is computed twice.
