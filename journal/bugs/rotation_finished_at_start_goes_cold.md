# A rotation goes cold if a router finds its last step at its start

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of recorded histories (by a model). 9bb35fe took every edit for a rotation.

**How it shows.** One router is stopped at A. The other reads AB, and is stopped. The first starts at B, and misses until the other is back.

**Cause.** It reads before it has heard of AB, and so cannot know which list came first. After "A, B, AB" with its own file lagging, or "A, AB, A, B", it has seen the same, and B must miss.

**Why it stays.** Setting the first reading after the steps that are heard of later would keep the cache, and would give it to B in those two histories. A leak is worse than a cold cache.

**Cost.** None, since nothing was changed.

**Test.** `a_router_finds_a_rotations_last_step_at_its_start_while_the_other_is_down` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
