# Two providers' people with one `sub` are one person (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Two people whose `sub` was `17` at different issuers had one budget, and one row in `usage`.

**Cause.** `Rule::person` gives the bare claim, which is unique only within its issuer.

**Proposed fix,** not tried. Join the issuer to a `sub` if the entry has several providers.

**Test.** `test_two_providers_people_with_one_sub_have_a_budget_each`, which is expected to fail.
