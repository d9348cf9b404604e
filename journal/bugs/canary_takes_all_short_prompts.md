# A canary at 1% answered every short prompt

**Found by** an independent test (by a model).

**How it showed.** v2 answered 100 of 100 completions of under 16 tokens.

**Cause.** A prompt with no whole block had session 0. Four more cases gave unrelated callers one session: an empty header, an empty `prompt_cache_key`, a first message with no text, and the same first question from different tenants.

**Fix.** A short prompt's session is a hash of its tenant and its tokens. What is empty names no session, and a first question is hashed with its tenant.

**Test.** `test_every_kind_of_request_is_divided_by_the_shares`, in `tests/models/test_version_draws.py`.

**Cost.** Chats that name no session are drawn anew once. While routers of 0.2.0 run beside these, such a chat can get both versions, so the changelog says to end a canary before upgrading. Named sessions keep their hashes.
