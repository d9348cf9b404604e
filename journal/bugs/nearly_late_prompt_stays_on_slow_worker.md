# A job that would be just late stayed on its second slow worker

**Found by** an independent test of clients' records (by a model). 9bb35fe does not have it.

**How it showed.** A stream of 100,000 tokens left a worker with 40% of the time for another with 40%. It got 429 in 6 runs of 6, while a third was sound and idle.

**Cause.** After one vain move, a job moved on only if it would lose a quarter more time than it had.

**Fix.** It now [goes where its chance is best](lost_bet_shuns_sound_worker.md).

**Test.** `test_a_stream_that_would_be_just_late_leaves_a_second_slow_worker` in `tests/test_moves.py`.

**Cost.** None beyond that fix's.
