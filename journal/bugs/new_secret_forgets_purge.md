# A store that missed a purge kept the blocks after a change of the secret

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A tenant was purged while a store was down, and the cluster secret was changed. The store heard of the purge, and kept the blocks.

**Cause.** Another secret's purges [counted only](lagging_router_removes_again.md) against recorded holders. Tenants without keys have no record, and inherited caches have ids that any cluster may use.

**Fix.** They count against every generation that this cluster cannot be using: those of the other ledger's origins, and inherited ones if this cluster has inherited nothing.
Requests with no key have the same first generation everywhere, so a cluster that has cached nothing under its own secret carries that purge over.

**What was tried first.** Every router that started with another secret's folder carried it over. A second reader (a model) saw that such a folder then purged a live cluster's `default`, and that the test
for this had been changed to leave out the router's start. That test is as it was again.

**What is left.** The purge must be heard of before the new secret's first request.

**Tests.** `a_purge_outlasts_a_change_of_the_secret` and `another_clusters_ledger_erases_only_its_own_blocks` in `crates/core/src/ledger/tests/edits.rs`, and
`test_a_store_that_missed_a_purge_erases_its_part_after_a_change_of_secret` in `tests/clusters/test_purges.py`.

**Cost.** A look at each other secret's book when a store asks whether an owner is gone.
