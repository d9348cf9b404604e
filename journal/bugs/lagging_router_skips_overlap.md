# A router that lags and then skips a rotation's overlap costs the tenant its cache

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** the ledger's own tests, as the price of [the fix for four leaks](../holders-trail.md).

**How it shows.** The file goes "A, AB, B". One router goes on reading A after it has heard of AB, and then reads B. Or it is away, and reads B while the other's file goes on having AB. B starts with an empty cache.

**Why no fix is possible.** The first is just what the routers read if one shared file goes "A, AB, A, B" and they [take turns](revocation_read_by_restarted_router_is_ignored.md).
The second is what they read if it goes ["A, AB, B, AB, B"](new_holder_falls_back_to_old_cache.md) with a revocation of B before the third. B must miss in both. A leak is worse than a cold cache.
A router that reads every edit, however late, costs nothing. Nor does one that is away while the others share its file.

**Looked at again.** 9bb35fe kept the cache because it took every edit for a rotation, which was the leak. The rule that bars these histories is the one that bars their twins, so there is no small fix.

**Cost.** None, since nothing was changed.

**Tests.** Three that are expected to fail, in `edits.rs` and `lags.rs` of `crates/core/src/ledger/tests/`. Each has a twin in which the router is away and does not lag.
