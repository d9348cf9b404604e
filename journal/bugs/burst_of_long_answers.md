# A burst of long answers passes the output limit

**Found by** an earlier check.

**How it showed.** After thirty requests for one token, eight for 300 at once were all served, with a limit of 1,000.

**Cause.** An engine's answer is estimated at the tenant's recent mean. Answers that `max_tokens` had cut short went into that mean, though they say only that an answer would have been longer.

**Fix.** Such an answer may raise the mean, and never lowers it.

**What is left, and why.** Take two tenants that have had the same short answers, and now send the same eight requests with a large `max_tokens`. One's answers will be short again, and the other's long. Nothing tells them apart until all eight are accepted, and a limit never cuts an accepted answer. So either the first is refused far below its limit, or the second passes it. Agents ask for 32,000 tokens and use hundreds, so the first is the everyday case. The excess is charged as it streams, and the tenant waits longer.

**Test.** `test_a_burst_of_long_answers_stays_within_the_limit` in `tests/test_accounts.py`. Its case with answers that ended by themselves is expected to fail.

**Cost.** A tenant whose answers have all been cut short is estimated at its `max_tokens`, up to 2,048.
