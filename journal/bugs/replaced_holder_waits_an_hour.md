# A replaced holder's blocks wait an hour beside a killed router

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** a second reader of the ledger's tests (a model), who saw that a check of erasure "at once" had been dropped from the seeded histories.

**How it shows.** All of a name's keys are replaced while one router is dead, having been killed. The old cache is out of reach at once, but its blocks stay on disk for an hour. At 9bb35fe they went at once.

**Cause.** The silent router may have read the steps of a rotation that the others skipped, and then the cache is the tenant's own. Erasing at once [lost such caches](returning_router_erases_rotated_tenant.md).

**Tried.** Erasing on one router's word is what 9bb35fe did. No reading of the others' files can tell the two histories apart, so the choice is between a late erasure and a lost cache. `purge` does not wait.

**Why no fix is possible.** A router goes from A to B while the other is silent. Either the file did just that, or it went "A, AB, B" and only the other read AB. Until that one speaks, every other node has seen the same in both,
and one needs an erasure that the other forbids. A build that did not wait for silent routers erased live caches in three of the four kinds of seeded history.

**Cost.** None, since nothing was changed. The hour is itself the cost of the fix that is linked above.

**Test.** Two that are expected to fail, in `crates/core/src/ledger/tests/lags.rs` and `faults.rs`. The seeded histories check after each step that an hour's wait erases every earlier holder and no current one.
