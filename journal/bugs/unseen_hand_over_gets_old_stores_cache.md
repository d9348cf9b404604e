# A hand-over while the router is replaced gives the new holder an earlier release's cache

**Closed** by [declared identity](../identity.md). Only a migrated entry reaches an earlier release's cache, whenever its store joins. `tests/versions/test_upgrade.py` tests it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it shows.** After an upgrade by a second cluster, a name that has sent it no request gets new keys while the router is replaced by one with an empty folder. The old cluster's store is added later, and the new keys hit the last holder's prompts.

**Cause.** The first file's keys were only in the first router's folder, and the old store has none.

**Why no fix is possible** without an entry for every idle name, which [stalls large clusters](removing_idle_tenants_stalls_cluster.md). Let the name have had the new keys all along. Every node is then told the same, and the cache is the tenant's own.
Letting only the cluster's first routers give out old caches would turn every tenant cold after any such restart. `an_old_store_that_comes_late_gives_its_caches_only_to_those_who_had_the_names_at_first` demands those caches.

**Cost.** None, since nothing was changed.

**Test.** `a_hand_over_while_the_router_is_replaced_gives_no_cache_in_an_old_store_that_comes_later` in `crates/core/src/ledger/tests/upgrade.rs`, which is expected to fail.
