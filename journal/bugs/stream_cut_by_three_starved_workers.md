# A stream ended in an error after three starved workers

**Found by** an independent test of clients' records (by a model), as a lead. 9bb35fe has it too.

**How it showed.** A stream on 100,000 tokens left a worker with 44% of the time for one with 8%, and that for one with 10%. It ended in an error 10 s after its last token, though the first still held its prompt and a fourth was sound.

**Cause** (from reading). The rules of the time did not send it back to the first worker.

**Fix.** [Going where its chance is best](lost_bet_shuns_sound_worker.md) had mended it before the lead was tried. The tester's case failed in 3 runs of 3 at 6be979a and 9bb35fe, and in none of 3 at e1ecde1, where its longest gap was 7.2 s.

**Test.** `test_a_stream_outlasts_three_workers_that_are_starved_in_turn` in `tests/routing/test_moves.py`, which fails at 6be979a.

**Cost.** None.
