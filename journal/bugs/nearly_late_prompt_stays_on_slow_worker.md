# A job that would be just late stays on its second slow worker

**Found by** an independent test of clients' records (by a model). 9bb35fe does not have it.

**How it showed.** A stream of 100,000 tokens left a worker with 40% of the time for another with 40%. It got 429 in 6 runs of 6, while a third was sound and idle.

**Cause.** After one vain move, a job moved on only if it would lose a quarter more time than it had.

**First fix.** It now [goes where its chance is best](lost_bet_shuns_sound_worker.md), and always leaves if it expects to be late. That alone left 7 of 15 points around the tester's refused, since a worker's measure of its pace was too hopeful.
It reported its lag before it had noted its last pause. With that mended, and the chance of staying put at nothing from 105% of the time left and not 125%, 2 of the 15 were refused.

**Second cause.** A trace of one of those showed a job that expected to lose 0.15 s of its last 0.31 s, and was right. But its own compute puts the deadline off only when the worker reports it,
twice a second, and the deadline came before the last report.

**Second fix.** A lagging prompt whose compute is its own time no longer counts on the last half second. Sixteen runs at fifteen points around the tester's were all answered.

**Rejected.** Adding that half second only to the loss of staying. Near its deadline a job would then leave for a worker that has no time to copy the prompt.

**Tests.** `a_prompt_that_has_moved_in_vain_moves_on_if_it_would_be_only_just_late` and `a_prompt_does_not_stay_for_less_time_to_spare_than_passes_between_reports` in `routing/tests/waits.rs`,
and `test_a_stream_that_would_be_just_late_leaves_a_second_slow_worker` in `tests/routing/test_moves.py`.

**Cost.** Where all workers are slow, a job with under half a second to spare may move in vain. The router [cannot tell that case from this one](move_is_a_guess.md).
