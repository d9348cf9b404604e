# An earlier release's store that linked first gave a new holder the last one's cache

**Closed** by [declared identity](../identity.md). Only a migrated entry reaches an earlier release's cache, whenever its store joins. `tests/versions/test_upgrade.py` tests it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). Not in 9bb35fe.

**How it showed.** After an upgrade by a second cluster, a name went to new keys. Everything was restarted, the routers with empty folders, and the old cluster's store was added. If it linked before the cluster's own, the new holder hit all of the last one's prompts, for good.

**Cause.** [Word of a new holder](old_store_gives_cache_to_new_holder.md) was looked at only when the old caches were given out. Here it came a moment later.

**Fix.** No keys reach an inherited cache once the ledger has word that the name was removed or its keys replaced, in whichever order it came. Names are [noted exactly](signups_cost_old_caches.md) for that.

**What cannot be fixed.** Until a node with the cluster's own ledger links, the routers are told just what they are told in a plain upgrade with new folders, in which the cache must be kept.
Word of a name that is noted only by its lot takes nothing back, since that would cost its neighbours the caches that they are using.

**What is left besides.** A name that was merely added keeps what it inherited, since taking that back [cost upgraded tenants their caches](new_router_voids_upgraded_caches.md).

**Cost.** One more lookup for a tenant with an inherited cache. What the new holder cached before the word came is lost. The old blocks stay on disk until the name is removed or purged.
A disk from another cluster with the same secret, in which a name got a new holder, takes that name's inherited cache out of reach here.

**Tests.** `an_old_store_that_links_before_the_clusters_own_gives_a_new_holder_no_cache` in `crates/core/src/ledger/tests/upgrade.rs`. The next there, and the file's last, are expected to fail.
