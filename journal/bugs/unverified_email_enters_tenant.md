# An unverified address admitted a stranger to a tenant

**Found by** an independent test (by a model).

**How it showed.** A rule had `claims = { email = "ann@acme.test" }`. Someone else typed that address at the provider, which marked it as unverified. They got 200, hit 2,000 of Ann's cached tokens and were billed to her.

**Cause.** Only the claim that names the person was checked against `email_verified`, and only if it was `email`.

**Fix.** One function judges every claim on which a rule relies, in `claims` or as `person`. A claim does not count if `NAME_verified` denies it. For a name that ends in `email`, `email_verified` and Entra's `xms_edov` count too. Such a token goes on to the next rule that it fits.

A token with no mark at all still passes. OpenID Connect makes the mark optional, so demanding it would shut out every provider that sends none, with no setting to let them in. A rule can demand it, by `claims.email_verified = true`.

**Cost.** A few look-ups when a token is first verified.

**Test.** `test_a_claim_that_is_marked_unverified_admits_to_no_tenant` in tests/tenants/test_tokens.py.
