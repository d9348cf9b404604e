# Sign-ups cost other tenants their caches in an earlier release's late store

**Closed** by [declared identity](../identity.md). Only a migrated entry reaches an earlier release's cache, whenever its store joins. `tests/versions/test_upgrade.py` tests it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). It came with [the fix for a leak](old_store_gives_cache_to_new_holder.md), and is not in 9bb35fe.

**How it showed.** 5,000 names were added before the old cluster's store was. 17 of 60 tenants, whose keys had never changed, were cold for good.

**Cause.** New names were noted by one of 16,384 lots, and no name in such a lot inherits.

**Fix.** The first 16,384 are noted exactly, and only later ones by lot.

**What is left.** Each further thousand costs about 6% of the others their old caches. Noting all exactly would grow every ledger for ever, for a store that may never come.

**Cost.** Up to 0.5 MB more in `ledger.json`, and 0.2 MB more whenever a node links.

**Tests.** `sign_ups_cost_other_tenants_no_old_cache` in `crates/core/src/ledger/tests/upgrade.rs`. The next there is expected to fail.
