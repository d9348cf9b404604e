# Empty store hides every stored cache

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** No tenants file. After a full restart with a replaced router, an empty store opens before the old one, and one tenant sends a request. A tenant that sent nothing loses its stored cache; the journal's "Cost" names only those served meanwhile. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `has_store` is set by a store with no blocks, and keyless tenants share one origin.

**Fix.** Each origin notes which of 1,024 lots of tenants without keys it has served, and a tenant gets the preferred origin that has served its lot.
A record for each would grow with every key that anyone sends.

**Cost.** 128 bytes for each origin. A tenant that shares its lot with one that was served meanwhile still goes cold.

**Test.** In `tests/tenants/test_holders.py`.
