# A tenant that was shut out when 4998ff3 stopped loses its cache in the upgrade

**Closed** by [declared identity](../identity.md). Only a migrated entry reaches an earlier release's cache, whenever its store joins. `tests/versions/test_upgrade.py` tests it. What follows is from before that.

**Found by** an independent test of upgrades (by a model).

**How it shows.** The tenant has its key again at the first start, and misses. Its blocks have no holder, and deleting its entry did not erase them. A removal's [tombstone](late_store_misses_removal.md) now does.

**Cause.** That release saved an empty list for it, so nothing says whose the blocks are.

**Tried and undone.** The keys in the file inherited, when the old list was empty. But a router cannot know that its own first start is the cluster's. A second test (by a model, `late_old_folder_gives_cache_to_new_holder`)
handed the name over after the upgrade, and then started a router that still had its old folder. The new holder got the old cache. A leak is worse than a cold cache.

**Weighed and dropped.** Putting the claim off until the router has heard from the cluster. A router that is cut off with a store as old as its folder hears just what it hears at the cluster's first start, so the leak would stay.

**Cost.** None, since the attempt was undone.

**Tests.** `a_folder_that_is_upgraded_late_gives_a_new_holder_no_old_cache` in `crates/core/src/ledger/tests/upgrade.rs`. The next there is expected to fail.
