# A claim on memory got a prompt refused that fitted

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** A long answer pinned 38% of the only worker, and a prompt that could not fit beside it claimed the worker. A prompt of
42,000 tokens that did fit was held, and refused at its deadline. So was the claimer.

**Cause.** A request gave way until 4.65 s before its deadline, whatever it had to compute. And [a claim](long_prompt_starved_at_one_router.md)
was firm even where no drain could meet it.

**Fix.** A request also keeps twice its own service time. The worker knows how long its answers have left, and reports a claim as firm
only if it might fit beside those that outlast a drain. The claiming router goes by that report too.

**Tests.** `test_a_claim_on_memory_does_not_get_a_prompt_refused_that_fits` in `tests/routing/test_waits.py`, and
`a_prompt_keeps_half_of_the_deadline_and_time_for_its_own_compute_from_a_claim` in `routing/tests/waits.rs`.

**Cost.** Prompts with over 2.3 s to compute never wait for a claim, so a stream of them can keep a worker from draining. A claimer that
shares blocks with a lasting answer is taken to need them twice.
