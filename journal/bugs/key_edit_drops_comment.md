# A new key loses a comment under a provider's claims (open)

**Found by** an independent test (by a model). The cause is inferred from what it does.

**How it shows.** `tenant add-key` lost both comments under a `[tenants.acme.keys.claims]` heading. Those above the heading stayed.

**Cause.** The command turns `[[…keys]]` tables into a list, and does not carry over the comments of a table within them.

**Proposed fix,** not tried. Move those comments above the list's item too.

**Test.** `test_a_new_key_leaves_the_comment_under_a_providers_claims`, which is expected to fail.
