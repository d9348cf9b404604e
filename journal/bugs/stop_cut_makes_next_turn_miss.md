# The turn after a stop sequence missed on llama.cpp

**Found by** an independent test of the fixes to clients (by a model), on a live engine. [The fix for stop sequences](llama_stop_sequence_is_end_turn.md) had caused it.

**How it showed.** A session's next turn was given another slot, and hit 1 to 24 of its 320 tokens.

**Cause.** The client had its answer before the engine had noticed the closed connection, so the slot was still busy.

**Fix.** The bridge ends streams too, and sends the last event only once `/slots` shows the slot free.

**Test.** `test_an_answer_that_is_cut_at_a_stop_string_ends_once_its_slot_is_free`.

**Cost.** Such an answer ends a token or two later, and half a second later on an engine that is busy with clients of its own.
