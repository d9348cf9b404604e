# A store with another cluster's disk turned every cache cold

**Fixed** in two steps. With [declared identity](../identity.md), a foreign disk brings no rival cache. And a store that brings purges is turned away if its ledger shares no nonce with the router's and does not list that router's name and address (`crates/directory/src/doubts.rs`). A late store of a cluster that has lost every other ledger and changed its addresses looks the same, and needs `quillpath node admit` unless it [brings a removal or a share](moved_router_turns_own_store_away.md). The test is `test_another_clusters_purges_count_only_once_its_disk_is_admitted`. What follows is from before both steps.

**Found by** the fault check (`foreign-disk`), and in two other forms by an independent test of tenants (by a model).

**How it showed.** A store started on the disk of a cluster with the same secrets and keys. Every tenant missed at once, and the recompute
then had requests refused. A store's folder from an earlier release did the same under any secret. So did one refused request at a new router
whose clock was behind.

**Cause.** It came with the [holders](name_handed_over_between_reads.md). Ledgers that were begun apart each have a holder for the same keys,
and the one with the earlier date was served, whether or not anyone was using it. The same went for the nonce of tenants without a file.

**Fix.** Each holder names its *origin*: the nonce of its ledger, or the earlier release (`crates/core/src/ledger/origins.rs`). A node that hears of an
origin for the first time ranks it behind those that it knew, in the same step as the merge. Rankings that know more origins win, and
among those the one from the node that has been running longest. A store's word counts least. A node ranks only when it meets a new origin, so two
cannot go on overruling each other. Nothing changes in what is erased or purged, and every rival holder is the same keys' own.

**What was weighed and dropped.** "The newer wins" loses to a staging cluster that was begun yesterday. A count of use lets a busy foreign
cluster beat a quiet live one. Raising a holder above each rival never ends when two routers do it. "The live cache always wins" throws a whole store away
when routers restart without their folders and serve one request before it has opened.

**Since then.** A foreign disk in a cluster's *first* store still won. We had called that unfixable, because a late store takes the same steps and a tenant had one root. Now [both caches stay within reach](late_store_hides_warm_cache.md).

**What no fix can do.** A purge on a disk with the same secret is obeyed. Take two groups of nodes that have never met. One caches a tenant's prompt, the other purges that tenant, and then they meet. If the purge came second, it must erase the cache: that is a purge at new routers while the others were down. If it came first, it need not. Each node has seen the same in both histories but for its clock, and a confirmed purge must hold whatever the clocks say.

**Tests.** `tests/test_rival_ledgers.py` and `crates/core/src/ledger/tests/rivals.rs`.

**Cost.** That of keeping both caches.
