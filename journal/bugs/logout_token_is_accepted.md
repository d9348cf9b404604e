# A logout token signed its person in

**Found by** an independent test (by a model).

**How it showed.** The token with which a provider tells an application that someone has signed out got 200.

**Cause.** It has the issuer, audience, subject and expiry of an ID token, and nothing looked at its purpose.

**Fix.** A token is refused if its `typ` names a purpose other than an access or ID token, or if it has an object of `events`. The second catches providers that type their logout tokens as plain `JWT`. Demanding RFC 9068's `at+jwt` was not an option, since the manual promises that ID tokens work.

**Cost.** None.

**Test.** `test_a_token_for_another_purpose_signs_nobody_in` in tests/tenants/test_tokens.py.
