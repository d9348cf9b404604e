# Empty first store empties caches

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** A cluster with no store gains a new router and an EMPTY store, which meet first, and that router refuses one request. That tenant goes cold.

**Cause.** `has_store` is set by a store with no blocks, so the old nodes do not stand.

**Fix.** A router begins no cache before a worker has joined it, so a refusal leaves no rival for the store to back.

**Test.** `test_a_new_router_with_an_empty_first_store_leaves_caches_warm` in `tests/tenants/test_holders.py`.

**Cost.** None. Such a request is refused anyway.
