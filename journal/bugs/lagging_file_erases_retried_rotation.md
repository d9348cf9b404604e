# A lagging file erased a tenant whose old key had been put back

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of the [holders](name_handed_over_between_reads.md) (by a model).

**How it showed.** One router saw "A, AB, B, AB, B" while another's file stayed at A. The tenant's cache was erased.

**Cause.** A key that was put back got the top rank, and ranks also dated files. So the stale A looked newer than B.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace ranks. The second router's "A, B" is accounted for by the first one's trail.

**What cannot be fixed.** One router reads "AB, A, AB, B", and another reads "AB, A" just before that last step. Either the second was late, or the file went
"AB, A, AB, A, B" and the first skipped a revocation. Every node sees the same in both. One needs a hit and the other a miss, so B misses. The blocks are not erased, and come back
within reach if the second router goes on to read AB and B. `test_a_removal_of_a_key_that_is_read_late_spares_the_key_once_it_is_back` is expected to fail.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Tests.** `a_key_that_was_put_back_does_not_make_an_old_file_look_new`, `a_cache_that_may_have_changed_hands_is_out_of_reach_and_not_erased` and the seeded
`a_router_that_skips_any_edits_of_a_rotation_erases_nothing` in `crates/core/src/ledger/tests/lags.rs`.
