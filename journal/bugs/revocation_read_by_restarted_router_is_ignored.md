# A revocation counts for nothing at a router that missed the key's addition

**Found by** an independent test of recorded histories (by a model). 9bb35fe has it too.

**How it shows.** The file goes "A, AB, A, B", and two routers take turns. One reads AB and B. The other reads only the two lists "A". B hits the prompts of A.

**Cause.** The second router sees no change. Its readings are also those of a file that has yet to get AB, in a rotation that must keep the cache.

**Tried and undone.** A restarted router entered its first reading as the newest, as a new one does. That closed this history. But a restart on a lagging file then spoilt rotations, which
`a_router_that_skips_any_edits_of_a_rotation_erases_nothing` forbids, and ten of the seeded histories failed. A router that is paused and not restarted would leak as before.

**Fix.** With [one trail of claims](../holders-trail.md), an unchanged reading counts too, whether the router was restarted or paused. The [cost](lagging_router_skips_overlap.md) is that of the first attempt, and was accepted.

**Tests.** `a_router_that_missed_a_keys_addition_is_the_only_one_to_read_its_revocation` in `crates/core/src/ledger/tests/lags.rs`, and `test_a_revocation_counts_at_a_router_that_missed_the_keys_addition` in `tests/tenants/test_holders.py`.
