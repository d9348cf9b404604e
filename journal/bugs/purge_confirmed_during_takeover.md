# A purge was confirmed while an engine's bridge was lost

**Found by** an independent test (by a model).

**How it showed.** The bridge of an engine that ignores salts was killed, and a purge of its tenant exited with 0. After the takeover, the purged prompt hit.

**Cause.** Only a linked bridge said that its engine cannot forget.

**Fix.** A purge also fails while the ledger lists such an engine of that tenant as present or lost.

That missed bridges that stop cleanly, and [has been replaced](purge_passes_stopped_bridge.md).

**Test.** `test_a_purge_fails_while_the_bridge_of_its_tenants_engine_is_away`, whose case of a clean stop is expected to fail.
