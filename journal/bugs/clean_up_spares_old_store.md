# A large clean-up missed an earlier release's store that joined later

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** an independent test of the fixes to tenants (by a model). It came with [the fix for a stall](removing_idle_tenants_stalls_cluster.md).

**How it showed.** A name was deleted with over 1,024 others before an earlier release's store joined. Its blocks stayed on that disk, and if the routers had been replaced meanwhile, the name's next holder hit them.

**Cause.** Such a removal leaves no tombstone, and nothing else ended blocks that have no heir, or barred a claim to them.

**Fix.** The name is noted as a newcomer, which takes bounded room, so nobody inherits its blocks.

**What is left.** They stay on disk until they are evicted or the name is purged, as in 9bb35fe. A tombstone for each name erased them, and caused the stall.

**Cost.** Such names count towards the 16,384 that are [noted exactly](signups_cost_old_caches.md).

**Tests.** `a_clean_up_gives_the_next_holder_nothing_from_a_late_old_store` in `crates/core/src/ledger/tests/upgrade.rs`. The next there is expected to fail.
