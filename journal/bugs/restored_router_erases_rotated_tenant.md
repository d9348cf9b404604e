# A router that missed a whole rotation loses the cache if it is the first to read the next key

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). Not in 9bb35fe.

**How it shows.** A router's folder is backed up at A. The file goes "AB, B". The router is stopped, its folder is restored, and it starts on BC. The tenant is cold, though its blocks stay on disk. With an empty folder it is not.

**Cause.** It reads before it has heard anything, and sees all keys replaced. Only another router's steps to just that list explain such a break.

**Why it stays.** It has seen the same if the file went on "AB, A, BC" while it was cut off, and there B must miss. Letting a break be explained by a list that merely overlaps would widen [a known leak](hand_over_looks_like_rotation.md), and was not built.

**Cost.** None, since nothing was changed.

**Test.** `a_router_that_missed_a_whole_rotation_may_be_the_first_to_read_the_next_key` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
