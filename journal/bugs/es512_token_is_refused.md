# A token that is signed with ES512 gets 401 (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** So does one whose `alg` is `Ed25519`. The error says that it is not a signed JWT. ES256, ES384 and `EdDSA` work.

**Cause.** The `jsonwebtoken` crate knows neither name, so the header does not parse.

**Proposed fix,** not tried. Verify both with `aws-lc-rs`, and name an unknown algorithm in the refusal.

**Test.** `test_a_token_that_is_signed_with_es512_is_taken`, which is expected to fail.
