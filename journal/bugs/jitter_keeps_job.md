# A prompt stayed on a starved worker because the idle one's link had jitter

**Found by** an independent test of clients' records (by a model). [An earlier fix](move_between_stalling_workers_cuts_stream.md) caused it.

**How it showed.** A prompt of 70,000 tokens was on a worker that got a tenth of the time. The other was idle, with a round trip of 0 and 0.26 s in turn. The request got 429.

**Cause.** A job moved to a worker whose probes varied only if it had twice the time to compute its prompt there. That held even if staying was sure to fail, and a large prompt never has that time.

**Fix.** The caution ends once the time that the job would lose by staying is a quarter more than it has left.

**Tests.** `test_a_prompt_that_would_be_late_moves_over_a_link_with_jitter` in `tests/routing/test_moves.py`, and a row of
`a_prompt_moves_to_a_worker_that_may_stall_only_if_it_would_be_late_where_it_is`.

**Cost.** Where all workers stall badly, such a job may be computed on two before it is refused.

These rules, and their costs, have since been [replaced](lost_bet_shuns_sound_worker.md). The tests remain.
