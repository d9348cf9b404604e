# A rotation that begins during a full restart loses a late store's cache

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). Not in 9bb35fe.

**How it shows.** The store's holder has A. A router with an empty folder reads "AB, B" before the store is back, and B misses.

**Cause.** A router [enters its steps](late_store_misses_rotation.md) only from a list that the holder has had.

**Tried.** Entering them from a first reading that overlaps the holder's. The claim of A then stayed, since a reading from before it was heard of withdraws nothing, and B still missed.

**Why no fix is possible.** Withdrawing it too would leak. Let the file go "AB, A, B", with this router away at A, and another that is cut off serve A and stop. Both ledgers are as above, and B must miss.

**Cost.** None, since the attempt was undone.

**Test.** `a_cache_that_a_late_store_brings_follows_a_rotation_that_began_while_all_were_down` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
