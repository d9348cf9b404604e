# After a full restart, an engine served a former holder's and a purged tenant's blocks

**Closed** by [declared identity](../identity.md). Every request to an engine is salted with the ledger's nonce, with or without a key. `tests/clusters/test_purges.py` tests it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A cluster of engines with no store was restarted with empty router folders, while the engine ran on. A name's new
holder hit the old holder's prompts, and a purged tenant hit its own.

**Cause.** With no ledger, every tenant had the first generation again, and so its first salt. An engine keeps whatever it was given.

**Fix.** A holder's id covers its keys ([more](name_handed_over_between_reads.md)) and a nonce that exists only in the ledger. When the last
copy is lost, every cache starts cold. Each router draws a nonce, and where several have been used, [the one in use stays](foreign_disk_empties_caches.md).

**What cannot be fixed.**
- An engine has no call that erases one salt's blocks, so they stay in its memory, out of reach.
- If every copy that knew of a purge is lost, and an *older* copy survives, nothing in the cluster differs from one in which the purge never
  happened. No program can act on it. A purge is therefore confirmed only once it is on a disk.
- Requests with no key, at routers with no tenants file, carry no salt, so that they hit what the engine cached before it had a bridge. A new
  bridge cannot tell that from blocks whose purge is forgotten. There is only one holder of that name, so nothing crosses tenants. Salting them too would cure it, and
  would break the promise that they share that earlier cache. A marker prompt left in the engine at a purge would not: the engine may evict it, and a miss proves nothing.
  So the two promises exclude each other: new nodes with empty folders stand before an engine that has an unsalted prompt, which must hit if it was never purged, and miss if it was.

**Cost.** Losing every ledger now empties engines' caches. One surviving node of any role is enough to keep them.

**Test.** `test_an_engine_keeps_no_purged_block_within_reach_when_every_ledger_is_lost` in `tests/clusters/test_purges.py`.
