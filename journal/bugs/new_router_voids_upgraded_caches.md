# A new router took an upgraded tenant's cache out of reach

**Found by** an independent test of the fixes to tenants (by a model). It came with [the fix for a leak](old_store_first_gives_cache_to_new_holder.md).

**How it showed.** A router with an empty folder read a file in which a name was shut out or missing, and then one that had its usual key, before it had linked. If the tenant dated from before an upgrade, its whole cache went out of reach at every router, for good.

**Cause.** The router noted the name as a newcomer, and that word voided an heir whenever it came.

**Fix.** An heir is void only if a router saw the name's keys replaced, or the name has a tombstone too. A name that merely appeared still bars a claim that is yet to be made.

**Cost.** A part of that leak is open again: a name that the cluster lacked at first keeps an old store's cache if that store links before the cluster's own. A router on a stale file says just the same of a rightful heir.

**Test.** `a_key_that_is_put_back_before_a_new_router_has_linked_keeps_its_inherited_cache` in `crates/core/src/ledger/tests/upgrade.rs`.
