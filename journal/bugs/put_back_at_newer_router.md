# A retried rotation loses the cache if no router read both attempts

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of [the fix for a leak](late_addition_restores_revoked_key.md) (by a model).

**How it shows.** One router reads "A, AB, A", and is away for the retry. Another, which was added or started since, reads "AB, B". Once the first is back, B has an empty cache.

**Cause.** The second router's readings are also those of a file that is late with the first "AB", before a hand-over to the revoked B. That fix made the case of an added router cold. The case of a restarted one was cold already.

**Why no fix is possible.** Let the file go "A, AB, A, B", and let the new router's copy lag: it starts at the first A, reads AB late, and skips to B. Each router reads the same lists at the same moments as above, and B must miss.
A build that marked no step as a return kept the cache here, and failed both tests of that leak. A leak is worse than a cold cache.

**Random histories on real routers,** before and after that fix: one shared file lost 27 and then 4 caches, lagging files 197 and 205, and routers that read one at a time 76 and 85.
The last kind also gave 25 and 24 hits to a next holder. Those that the tester traced reuse an earlier key, and look just like a rotation. It did not trace all.

**Since then** it is enough that one router is away for the whole retry. It has seen B revoked and then alone, and with [one trail of claims](../holders-trail.md) nothing explains that away.

**Cost.** None, since nothing was changed.

**Test.** `a_rotation_is_retried_at_a_router_that_missed_the_first_attempt` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
