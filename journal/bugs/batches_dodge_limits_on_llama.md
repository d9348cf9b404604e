# On llama.cpp a batch was charged as one of its prompts

**Found by** an independent test of tenants (by a model).

**How it showed.** A tenant with a limit of 2,000 tokens had 15,600.

**Cause.** The engine's `usage` covers one answer, and replaced the estimate.

**Fix.** With limits or a log, a batch is refused on llama.cpp. That alone missed an engine that does not say what it is. There the response is refused if it proves the undercount. A stream, or answers that stop early, prove nothing, and pass.

**Test.** `test_a_batch_that_the_engine_would_not_count_is_refused` and the test after it, in `tests/tenants/test_accounts.py`.

**Cost.** Such clients must send a request for each answer.
