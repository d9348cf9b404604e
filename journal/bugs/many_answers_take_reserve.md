# Requests with several answers took the seats that were kept for quiet tenants

**Found by** an independent test from field reports (by a model).

**How it showed.** Four requests with `n` of 8 filled 26 seats, and every request of another tenant was refused.

**Cause.** The bridge set a count of requests against a limit of sequences.

**Fix.** A request takes a seat for each answer: `n` for each prompt of a batch. One that wants more than there are gets an empty engine.

**Test.** `each_answer_of_a_request_counts_against_the_seats_that_are_kept_for_quiet_tenants`.

**Cost.** On a shared engine that is nearly full, smaller requests can pass a wide one until its deadline.

**vLLM does not tell its seats.** Without `--engine-seats` a bridge learns them when they first fill, and answers that have begun cannot be taken back. So a lasting stream that leaves a shared engine as full as it has ever been
is held for up to 2 s, until a probe finds one more seat, and is handed back if there is none. `test_a_quiet_tenant_gets_a_seat_when_long_answers_first_fill_a_vllm` in `tests/bridges/test_seats.py` shows it.

**Still open.** That test is expected to fail for unstreamed answers, and so is its namesake in `tests/bridges/test_open_stalls.py`, whose engine serves probes without a seat. Nor is a large prompt held, or any stream before the bridge has served two tenants.
Filling the engine with probes at its start might find the number. That is untried. vLLM 0.32 names the number only in an error of `/inference/v1/generate`, which is off by default.
