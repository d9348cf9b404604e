# A burst of long answers passes the output limit

**Found by** an earlier check.

**How it showed.** After thirty requests for one token, eight for 300 at once were all served, with a limit of 1,000.

**Cause.** An engine's answer is estimated at the tenant's recent mean. Answers that `max_tokens` had cut short went into that mean, though they say only that an answer would have been longer.

**Fix.** Such an answer may raise the mean, and never lowers it.

**Given up** for answers that ended by themselves. Take two tenants that have had the same short answers, and now send the same eight requests with a large `max_tokens`. One's answers will be short again, and the other's long. Nothing tells them apart until all eight are accepted, and a limit never cuts an accepted answer. So either the first is refused far below its limit, or the second passes it. Agents ask for 32,000 tokens and use hundreds, so the first is the everyday case. The excess is charged as it streams, and the tenant waits longer.

**Tried.** Two changes were built and run against both tenants, with a limit of 1,000 and `max_tokens` of 300.

- Charging `max_tokens` in advance keeps the second within its limit. But the first gets 429s after it has used 30 tokens.
- Holding a request for up to 6 s while its `max_tokens` does not fit, and then judging it by the mean, fails both. The second still passes its limit once the hold ends, and the first's requests cannot run together. No hold can be long enough, since an answer may take longer than the 10 s in which the held request must begin.

**Test.** `test_a_burst_of_long_answers_stays_within_the_limit` in `tests/tenants/test_accounts.py`. Its case with answers that ended by themselves is expected to fail. The next test is the first tenant, which any fix must still serve.

**Cost.** A tenant whose answers have all been cut short is estimated at its `max_tokens`, up to 2,048.
