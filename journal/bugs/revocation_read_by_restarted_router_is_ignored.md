# A revocation counts for nothing at a router that missed the key's addition (open)

**Found by** an independent test of recorded histories (by a model). 9bb35fe has it too.

**How it shows.** The file goes "A, AB, A, B", and two routers take turns. One reads AB and B. The other reads only the two lists "A". B hits the prompts of A.

**Cause.** The second router sees no change. Its readings are also those of a file that has yet to get AB, in a rotation that must keep the cache.

**Tried and undone.** A restarted router entered its first reading as the newest, as a new one does. That closed this history. But a restart on a lagging file then spoilt rotations, which
`a_router_that_skips_any_edits_of_a_rotation_erases_nothing` forbids, and ten of the seeded histories failed. A router that is paused and not restarted would leak as before.

**Test.** `a_router_that_missed_a_keys_addition_is_the_only_one_to_read_its_revocation` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
