# An error of llama.cpp's stream fails an unstreamed chat (open)

**Found by** an independent test (by a model), on live llama.cpp 8224. The cause is from a reading of the code.

**How it shows.** If `max_tokens` cuts a tool call, that build ends its stream in an error, but gives a whole response with `length`. Through a bridge, 3 of 3 unstreamed chats got a 500. Build 9222 does not do this.

**Cause.** Since 0.3.0 whole responses are [made from streams](../folding.md), and `relay_folded` returns an error event as it is.

**Proposed fix,** not tried. On llama.cpp, ask for the whole response if a 500 follows the first event.

**Test.** `test_an_unstreamed_chat_gets_no_error_that_only_its_engines_stream_has`, which is expected to fail.
