# A new holder gets the last one's cache if that one's key is listed again

**Found by** an independent test of recorded histories (by a model). At 9bb35fe the new holder got that cache at once.

**How it shows.** The file goes "A, AB, C, AC, C", and two routers take turns. One reads "A, C", and the other "A, AB, AC, C". C then hits the prompts of A, and no longer its own.

**Cause.** Those are also the readings of a rotation whose middle the first router skipped. The old holder had not been erased, since the other router had not agreed, and is whole again.

**Tried and undone.** Of two holders that the same keys reach, the later was served. That closed this history. But one request at a router that is late with a rotation then cost the tenant its cache for good, and `routers_that_read_every_edit_however_late_end_with_the_first_cache` failed.
The two histories look the same, so only one can be right. A key that is listed beside another is taken to be the same tenant's.

**Fix.** They differ in one way: here a router reads the old key *after* it has heard of the hand-over. With [one trail of claims](../holders-trail.md), that closes the old holder for good, at a [cost](lagging_router_skips_overlap.md).

**Tests.** `a_new_holder_keeps_its_own_cache_when_the_last_holders_key_is_let_in_for_a_while` in `crates/core/src/ledger/tests/lags.rs`, and `test_a_new_holder_that_lets_the_old_key_in_does_not_get_the_old_cache` in `tests/tenants/test_holders.py`.
