# A name's next holder got the last one's cache

**Found by** earlier checks, and by an independent test of tenants (by a model).

**How it showed.** Three ways: a name was deleted while its router was being replaced; it was deleted and added again between two
readings of the file; and the documented safe hand-over was followed for a tenant that had `keys = []`, whose old key had a 401 all along.
In each, the newcomer's first request hit the old holder's prompt.

**Cause.** A cache belonged to its name. Only edits that some router happened to see told holders apart, so whatever was missed was
taken for a rotation. Three releases each added a rule about such edits, and each leaked.

**Fix.** The mechanism is replaced (`crates/core/src/ledger/holder.rs`). A cache belongs to a *holder*, whose id is a hash of the keys
that it began with. The id goes into the root of every block key. A key joins a holder only by being listed beside one of its keys. With no
ledger at all, a stranger's keys therefore lead elsewhere, and what routers see decides only what is kept and what is erased.

- A holder keeps [the lists of keys that routers have read](revoked_key_inherits_cache.md), in order. So A, AB, B and then A misses.
- A holder is recorded at its first request. Routers that know the same derive the same id, so they do not race. If two that were cut off
  each begin one, [one is chosen](foreign_disk_empties_caches.md), and the other is only a colder cache of the same keys.
- Replacing every key drops the old ones, and is no removal. A router that slept through "A, AB, B" sees just that edit, and its word must
  lose to the router that saw B added.

**What was weighed and dropped.** An id from the keys alone brings a purged cache back when the ledger is lost. A random id for each
holder races between routers. Recording every listed name costs memory for tenants that never send a request. Ending a holder because
*another* is listed lets a router with an old file erase the newcomer.

**Upgrade.** Earlier releases filed blocks under the name and a number. An old ledger, or a store's unconverted database, marks the
cluster as having such a heritage. A router then gives each name's old number to the keys in its old `tenants.json`, or else in its file, once.

**Cost.** Replacing all of a tenant's keys in one edit starts an empty cache. Every node keeps a few hundred bytes for each tenant that
has sent a request. A tenant that is deleted in the same step that replaces every router's folder is out of reach, and is erased only by eviction or a purge.

That cannot be fixed: a new router whose file is from before the tenant was added looks the same to every node, and must erase nothing.

**Tests.** `tests/tenants/test_tenants.py`, `tests/versions/test_upgrade.py`, and `crates/core/src/ledger/tests/`. In `faults.rs` there, three routers and two
stores go through seeded edits, purges, restarts, lost folders, partitions and skewed clocks.
