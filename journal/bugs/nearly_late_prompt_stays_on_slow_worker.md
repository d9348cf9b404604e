# A job that would be just late stays on its second slow worker (open, in a narrower band)

**Found by** an independent test of clients' records (by a model). 9bb35fe does not have it.

**How it showed.** A stream of 100,000 tokens left a worker with 40% of the time for another with 40%. It got 429 in 6 runs of 6, while a third was sound and idle.

**Cause.** After one vain move, a job moved on only if it would lose a quarter more time than it had.

**Fix, in part.** It now [goes where its chance is best](lost_bet_shuns_sound_worker.md), and always leaves if it expects to be late. That alone left 7 of 15 points around the tester's refused, since a worker's measure of its pace was too hopeful.
It reported its lag before it had noted its last pause. With that mended, and the chance of staying put at nothing from 105% of the time left and not 125%, 2 of the 15 were refused.

**What is left.** A job that expects to have a few percent of its time to spare stays, and is refused if that was wrong. Moving it too would get it refused where all workers are slow, and the router cannot tell the two apart.
Only running it on both workers would serve both cases.

**Tests.** `a_prompt_that_has_moved_in_vain_moves_on_if_it_would_be_only_just_late` in `routing/tests/waits.rs`. `test_a_stream_that_would_be_just_late_leaves_a_second_slow_worker` in `tests/test_moves.py` is expected to fail, but may pass.

**Cost.** Where all workers are slow, a job with as little to spare may move in vain.
