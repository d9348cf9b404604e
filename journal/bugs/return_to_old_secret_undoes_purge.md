# Going back to an earlier secret undoes a purge that a store had missed

**Found by** review (by a model), as [the migration](../migrate.md) was written.

**How it shows.** A tenant is purged while a store is down. The cluster's secret changes, the folders are migrated, and the secret changes back. The store's old blocks then hit again, for that same tenant.

**Cause.** The ledger has one book now. A cache's seed is a hash of its name's purges, so taking an earlier secret's purges into that book would end caches that are in use. The migration dropped them, and said so.

**Options.** A router could refuse to start under a secret whose purges were dropped. That bars a legal step for good, and a router with an empty folder would learn of it only after its start. Or it could purge those names as it starts, which has the same gap.

**Fix.** A name's record keeps the marks of the secrets under which it was purged. Under such a secret every node counts one more purge, with no command and no message, so all agree. The price is a cold cache for those names after the return.

**Test.** `a_purge_under_an_earlier_secret_holds_if_the_cluster_goes_back_to_that`.
