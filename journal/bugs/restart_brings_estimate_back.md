# A rolling restart brought a refunded estimate back

**Found by** an independent check of clients' records under faults (by a model).

**How it showed.** Tenants that had had 200 tokens of 32,000 were refused for a minute.

**Cause.** Of two copies of a departed router's usage the larger won, and a copy from before a refund is larger.

**Fix.** The router that served the usage numbers its changes, and the later copy wins. Files without versions load as the earliest.

**Test.** `a_refund_outlasts_a_replica_that_was_made_before_it` in `crates/core/src/quota.rs`.

**Cost.** None.
