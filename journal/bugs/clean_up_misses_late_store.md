# A removal of over 1,024 names at once misses a late store

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** a model, as the price of [the fix for a stall](removing_idle_tenants_stalls_cluster.md), which says how it shows and what was tried.

**Cause.** A router with an empty folder cannot tell a name that never sent a request from one whose holder only the late store knows. Word of them all costs every node as much as if all had sent one.

**Cost.** None, since nothing more was changed.

**Test.** `a_clean_up_ends_the_cache_that_a_late_store_brings_though_the_tenant_is_back` in `crates/core/src/ledger/tests/edits.rs`, which is expected to fail.
