# An absence of a second deleted a tenant's cache

**Found by** an independent test of tenants (by a model).

**How it showed.** Three ways: other tenants were purged meanwhile; the tenant was shut out and a router had been replaced; and a shut-out
tenant's short absences added up.

**Cause.** An absence was counted in readings, and each purge made one. A name with no keys never counted as back. Two routers' reports
with no key in common were taken for two holders.

**Fix.** An absence is the router's own business until it has lasted, so nothing is shared or merged before. It is measured by the clock,
between good readings, and a gap counts for 0.5 s at most. Any entry of the name ends it.

**Cost.** None.

**Tests.** `a_tenant_that_is_shut_out_survives_short_absences_and_not_a_long_one` in `crates/core/src/ledger/tests/edits.rs`, and
`test_short_absences_cost_nothing_whatever_is_purged_meanwhile` in `tests/tenants/test_tenants.py`.
