# A stream that could not move got an error at a full window

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** With windows of 490 and 512 and no fault, sampled chats with `n` of 2 that filled the smaller ended in "the engine that was answering has failed". 0.2.0 ended them with `length`.

**Cause.** The bridge left out the end of every answer that [a larger window could continue](no_room_for_answer.md), whether or not it could move.

**Fix.** Such a stream keeps its `length`.

**Test.** `test_a_stream_that_cannot_move_is_not_broken_at_a_smaller_window`.

**Cost.** It can again end up to a sixteenth early while the largest are busy or away, which is listed as `no_room_for_answer`.
