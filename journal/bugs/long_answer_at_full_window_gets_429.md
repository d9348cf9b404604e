# An unstreamed answer that took over 9 s to fill a smaller window got a 429

**Found by** an independent test (by a model), on scripted engines and live vLLM 0.32. 0.2.0 did not have it.

**How it showed.** With windows of 1000 and 1024, a chat of 13 s was computed whole by the smaller engine and then refused. The larger was never asked.

**Cause.** The router takes [a full window](no_room_for_answer.md) as a refusal. An unstreamed request that is refused has had no seat, so all its time counted as waiting, and it was late.

**Fix.** An answer that fills a window keeps the time that it has earned.

**Test.** `test_an_unstreamed_answer_that_is_slow_to_fill_a_smaller_window_is_given`, with the largest engine back and with it lost.

**Cost.** Such an answer is computed twice, as a quick one already was.
