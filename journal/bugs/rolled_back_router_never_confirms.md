# A router that had gone back to 0.2.0 never confirmed

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** With every node running, `purge` waited for another cell's router.

**Cause.** Its sign-off had reached only a router of 0.2.0, so it was still listed. As 0.2.0, its answers name no router.

**Fix.** Such an answer counts for the router that was last listed at the address which was asked.

**Test.** `an_address_stands_for_the_router_that_was_last_listed_there` in `crates/core/src/ledger/members.rs` covers the look-up. The whole case needs a build of 0.2.0, which the tests do not have.

**Cost.** One that has also changed its address is pending until `node forget`.
