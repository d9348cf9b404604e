# Deleting a name missed a cache that a late router had begun after a hand-over

**Found by** an independent test of the [trail of claims](../holders-trail.md) (by a model). Not in 9bb35fe.

**How it showed.** A name went from A to B while one router's file was late, and A went on using that router, which was then killed. The name was deleted. A's blocks stayed on disk, and A hit them when it was listed again.

**Cause.** A removal ended the holders that its router had followed, or that had one of its last keys. This one had only an earlier key.

**Fix.** The keys of all the readings that the router remembers count.

**Cost.** A router with a lagging file that removes a name also ends a later holder that has one of its last eight lists' keys.

**Test.** `a_removal_ends_the_caches_that_a_late_router_began_for_earlier_keys` in `crates/core/src/ledger/tests/lags.rs`.
