# The first long answers that fill a vLLM leave no seat for a quiet tenant

**Outcome.** [An engine now gets no more than its seats](../engine-seats.md), and a vLLM's seats are asked for or counted before it serves. A busy one is counted too, and a group's bridges pass the number on: `test_a_seat_is_kept_in_a_vllm_that_has_been_busy_since_before_its_bridge`. A tenant that has had an engine to itself for an hour may still take every seat, by design. The rest of this entry is from before that.

**Found by** an independent test of full engines (by a model).

**How it showed.** One tenant's long answers took every seat, and each request of another got 429.

**Cause.** vLLM does not tell how many seats it has, so a bridge can keep none free until they have filled once.

**Fix, in part.** `--engine-seats`, and [a hold for streams that may have taken the last seat](many_answers_take_reserve.md).

**Why the rest stays open.** Take an engine of 8 seats and one of 9, each running seven answers. Their gauges and events are the same. The eighth long answer must be kept out of the first and let into the second.
Only sending it tells them apart, and then it has begun. A small stream can be held for a moment and handed back. An unstreamed answer shows no beginning at which to hold it, and a large prompt would lose its compute.
Ending one of them later for a quiet tenant would cut an accepted answer, which is worse than a refusal.

**Not built.** Filling the engine with probes at the start. The number is set by memory as often as by `--max-num-seqs`, so tiny probes find the wrong one for long prompts, and hundreds of them would hold up an engine that is already serving others.

**Cost.** The operator has to give `--engine-seats`. Without it, a stream that may have taken the last seat is held for up to 2 s while a probe runs, and may be handed back. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Tests.** `test_a_quiet_tenant_gets_a_seat_when_long_answers_first_fill_a_vllm`, in `tests/bridges/test_open_stalls.py` and `tests/bridges/test_seats.py`, is expected to fail in these cases. See also [last_seat_gaps](last_seat_gaps.md).
