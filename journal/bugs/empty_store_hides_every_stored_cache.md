# Empty store hides every stored cache

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** No tenants file. After a full restart with a replaced router, an empty store opens before the old one, and one tenant sends a request. A tenant that sent nothing loses its stored cache; the journal's "Cost" names only those served meanwhile. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `has_store` is set by a store with no blocks, and keyless tenants share one origin.

**Fix.** None has been tried.

**Test.** `empty_store_hides_every_stored_cache` in `tests/test_open_tenants.py`, which is expected to fail.
