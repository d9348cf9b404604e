# A router did not restart after its last tenant was removed

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `tenant remove` of the only tenant succeeded, and the router exited at its next start.

**Cause.** A file without tenants was always taken for a mistake in setting up.

**Fix.** A router whose folder records earlier tenants starts, and serves nobody until the file has an entry. `up` still asks for one.

**Test.** `test_a_router_restarts_after_its_last_tenant_was_removed` in `tests/tenants/test_tenants_file.py`.

**Cost.** None.
