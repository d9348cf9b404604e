# A burst of long answers passes the output limit

**Found by** an earlier check.

**How it showed.** After short answers, eight long ones at once are all served.

**Cause.** An engine's answer is estimated at the tenant's recent mean, and an accepted answer is never cut.

**Fix.** None. Setting `max_tokens` aside would hold the limit, but agents ask for 32,000 tokens and use hundreds, so it would refuse tenants far below theirs. The excess is charged, and the tenant waits longer.

**Test.** The expected failure `test_a_burst_of_long_answers_stays_within_the_limit` in `tests/test_accounts.py`.

**Cost.** None.
