# An old purge zeroed other tenants' blocks in a half-restored segment

**Found by** an independent test of the operator's tools (by a model). 505a473 has it too.

**How it showed.** A backup from before a purge was copied in, records first. The store saw half of the heads, and zeroed two of another tenant's four prompts.

**Cause.** [Sparing records that have no head](old_purge_zeroes_half_restored.md) only decided whether a segment was scrubbed. One head of a purged tenant started the scrub, which then spared nothing.

**Fix.** [The scrub itself](purge_beside_heads_only_restore.md) tells a purged tenant's records from those that have no head.

**Test.** `test_an_old_purge_spares_other_tenants_in_a_half_restored_segment`, and the table in `crates/server/src/store/tests/restores.rs`.

**Cost.** None beyond that rule's.
