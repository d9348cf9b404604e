# A store that was late after a full restart never heard of a removal

**Found by** an independent test of the operator's tools (by a model). Not in 9bb35fe.

**How it showed.** The routers had lost their folders, and the only store was down. A tenant was deleted. The store kept its blocks when it came back, and the tenant hit them once it was listed again.

**Cause.** A removal ended only the holders that the ledger had at that moment. The store brought another, with the same key.

**Fix.** A removal leaves a tombstone with the name's [latest keys](removal_after_revocation_misses_late_store.md). It ends an earlier holder from another ledger that has only such keys, and an earlier release's blocks of that name which nobody has inherited.
At first one shared key was enough. A seeded history then erased the next holder, which had let an old key in. Three more erased one that had come to have only such keys, so a holder that is spared once is spared for good.

**Cost.** A removed name has an entry though it never sent a request, [unless many go at once](removing_idle_tenants_stalls_cluster.md). It is forgotten as other dead holders are.
If the late ledger's clock was ahead by more than the holder's age, and the tenant is listed again before the store returns, it keeps its own cache.

**Tests.** `a_removal_ends_the_cache_that_a_late_store_brings_though_the_tenant_is_back` in `crates/core/src/ledger/tests/edits.rs`, and those of [the late store of an earlier release](old_store_gives_cache_to_new_holder.md).
