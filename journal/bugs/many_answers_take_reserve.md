# Requests with several answers took the seats that were kept for quiet tenants

**Found by** an independent test from field reports (by a model).

**How it showed.** Four requests with `n` of 8 filled 26 seats, and every request of another tenant was refused.

**Cause.** The bridge set a count of requests against a limit of sequences.

**Fix.** A request takes a seat for each answer: `n` for each prompt of a batch. One that wants more than there are gets an empty engine.

**Test.** `each_answer_of_a_request_counts_against_the_seats_that_are_kept_for_quiet_tenants`.

**Cost.** On a shared engine that is nearly full, smaller requests can pass a wide one until its deadline.

**Still open.** vLLM does not tell its seats. Without `--engine-seats` a bridge learns them when they first fill, and answers that have begun cannot be taken back: `test_a_quiet_tenant_gets_a_seat_when_long_answers_first_fill_a_vllm`. Filling the engine with probes at its start might find the number. That is untried. vLLM 0.32 names the number only in an error of `/inference/v1/generate`, which is off by default. A bridge could also hold back a lasting answer's first token, whenever the engine is fuller than ever before, until a probe has found one more seat. That would delay first tokens behind any long prompt, and was not built.
