# A purge passed an engine whose bridge had stopped

**Found by** an independent test (by a model).

**How it showed.** A purge exited with 0 although an engine that ignores salts still held the tenant's prompts.

**Cause.** Routers knew of such an engine only from its bridge's link, or from a listing that ends when the bridge leaves.

**Fix.** Bridges put what their engines cannot forget on the ledger's list of members (`crates/core/src/ledger/keepers.rs`). An entry ends when a bridge finds the engine clean, or with `quillpath node forget`. This replaces the search of listings.

**Test.** `test_a_purge_fails_while_the_bridge_of_its_tenants_engine_is_away` in tests/test_engine_history.py.

**Cost.** Each such engine or pod that has gone for good must be forgotten before its tenant's purge succeeds. The latest 4,096 are listed. A bridge of 0.2.0 lists nothing.
