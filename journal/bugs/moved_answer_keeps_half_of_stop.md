# A moved answer ended with the opening of its stop string

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** With the stop string `STOP`, a client had `so ST` of `so STAIRS` when the engine failed. The next drew `OP`, and the answer ended in `ST`. It came up in 2 of about 1,400 moves.

**Cause.** An event was released once later text had shown that no stop began in it. That text died with the engine.

**Fix.** An event is also held while the answer, up to it, ends in the opening of a stop string.

**Cost.** Such an event waits for one more. If over 32 in a row end so, as in a long run of blank lines, they are released so that the stream does not fall silent. A move at just that place can still keep an opening.

**Test.** `test_a_moved_answer_keeps_no_opening_of_its_stop_string`.
