# A store that missed a purge kept the blocks after a change of the secret

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A tenant was purged while a store was down, and the cluster secret was changed. The store heard of the purge, and kept the blocks.

**Cause.** Another secret's purges [counted only](lagging_router_removes_again.md) against recorded holders. Tenants without keys have no record, and inherited caches have ids that any cluster may use.

**Fix.** They count against every generation that this cluster cannot be using: those of the other ledger's origins, and inherited ones if this cluster has inherited nothing.
Requests with no key have the same first generation everywhere, so a router that starts under a new secret carries that purge over.

**What is left.** That last needs a router that has kept its folder.

**Test.** `a_purge_outlasts_a_change_of_the_secret` in `crates/core/src/ledger/tests/edits.rs`.
