# Empty first store empties caches

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** A cluster with no store gains a new router and an EMPTY store, which meet first, and that router refuses one request. That tenant goes cold.

**Cause.** `has_store` is set by a store with no blocks, so the old nodes do not stand.

**Fix.** None has been tried. A router should begin no cache before a worker has joined it, so that a refusal leaves no rival for the store to back.

**Test.** `empty_first_store_empties_caches` in `tests/test_holders.py`, which is expected to fail.
