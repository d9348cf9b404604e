# A reading from before a pause or a restart spoils a rotation

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** One router was paused at "A". The other read "AB", served the tenant's first request, and read "B". Once the first woke, the cache was out of reach. A restart during `keys = []` did the same.

**Cause.** A router that is new to a holder enters its last reading as the newest, since that may be a revocation which nobody else saw. A woken router did so before it had read its file again.

**Fix.** News of the ledger waits for a fresh reading, as requests do.

**What is left.** The old reading still counts if that router is the first to read "B", or has no keys to read. What it has seen is also the history "AB, A, B", in which B must not get the cache.

**Weighed and dropped.** A reading could be dated against the holder's birth, but then a wrong clock would cause a leak. The router could keep silent, but then a new router would give B the cache after a true revocation.

**Cost.** After a pause, a router acts on news up to one reading of its file later.

**Tests.** `a_router_that_wakes_reads_its_file_before_it_acts_on_news` in `crates/server/src/tenants/tests.rs`. One in `crates/core/src/ledger/tests/lags.rs` shows what is left, and is expected to fail.
