# Two rotations lose the cache beside a file that is two steps late and then skips

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** One router read "A, AB, B, BC, C". Another read B after the first had read BC, and then skipped to C. The tenant went cold. 505a473 kept the cache.

**Cause.** The late B counts as a revocation of C.

**Fix.** None is possible. Let the file go "A, AB, B, BC, B, C", in which C is revoked and then given the name. The first router skips the second B, and the other skips the first B and BC.
Each reads the same lists at the same moments as above, and every edit was read by some router, so a hit would be a leak. 505a473 chose the hit. A leak is worse than a cold cache, so this stays.
The cache comes back if the late router reads BC too, which it does if each step waits until the new key works at every router.

**Cost.** None, since nothing was changed.

**Test.** `test_two_rotations_keep_the_cache_beside_a_file_that_lags` in `tests/tenants/test_holders.py`, which is expected to fail.
