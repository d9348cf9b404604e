# A refusal for an estimate says that the budget is spent (open)

**Found by** an independent test (by a model). The cause is inferred from what it does.

**How it shows.** With 4,995 of 5,000 tokens left, a request for more was told that its tenant had reached its limit.

**Cause.** A refusal has one wording, whether the budget is spent or the request is too large for its rest.

**Proposed fix,** not tried. Give the estimate and what is left, and promise no room at midnight if there will be none.

**Test.** `test_a_refusal_for_its_estimate_gives_that_and_the_rest_of_the_day`, which is expected to fail.
