# A store with another cluster's disk turned every cache cold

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

**What is left.**
- That last case looks exactly like a foreign disk in the *first* store that a ledger ever meets. The store wins there, so a cluster without stores goes cold once if
  its first has such a disk. `test_a_first_store_with_a_foreign_disk_leaves_caches_warm` is expected to fail.
- A purge on a disk with the same secret is obeyed, since it cannot be told from one that this cluster has forgotten. It has such a test too.

Neither can be fixed. `test_a_store_that_is_late_after_a_restart_brings_its_caches_back` takes the very same steps as the first of those tests, and needs the other cache, and a tenant's blocks have one root.
The steps of the second are those of a purge whose routers all lost their folders while its store was down. There the purge must hold, and a purge that is undone is worse than a cold cache.

**Cost.** After every router has lost its folder, an empty store that joins ahead of the old ones makes the tenants that were served meanwhile keep their new caches.

**Tests.** `tests/test_rival_ledgers.py` and `crates/core/src/ledger/tests/rivals.rs`.
