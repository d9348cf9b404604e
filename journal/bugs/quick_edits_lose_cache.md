# Quick edits of one tenant's keys lost its cache, and overloaded routers

**Found by** an independent test of the operator's tools (by a model). 9bb35fe does not have it.

**How it showed.** A script added 20 keys a second to one file that four routers read. The cache was lost after 63, the ledger grew to 26 MB, and every tenant got 503.

**Cause.** Two routers that read different lists before they heard of each other forked the trails. A fork never healed, and each doubled them, until the holder was followed no further.

**Fix.**
- A router that reads a change joins its trail with those that end in the same list, if some key stayed wherever they were apart. The joined trail accounts for both, so merging is as it was.
- A reading is set after what its router knew when it read, and not after what it heard while parsing. That had made an earlier list look like a revocation.
- Looking up a key in a step is a binary search, and a trail's end is worked out once for a list, and not for each key.

**Tried first.** The join alone passed a simulation and failed on real routers. So did ordering the joined steps by their keys' hashes: "51 keys, 50 keys" made a router take key 51 for one that had come back.

**What is left.** Trails still hold [every list in full](key_history_stops_cluster.md), so 400 such edits make a ledger of some megabytes, and can slow requests by seconds on busy routers.
Eight routers of a development build on four cores kept the cache, but still gave both tenants 503 after the 330th.
Forks that come from [files that lag](lagging_files_swell_ledger.md) are not joined.

**Cost.** Joining took a comparison of trails at each edit. It went with the forks, when [one trail of claims](../holders-trail.md) replaced them, and so did what is left above.

**Tests.** `crates/core/src/ledger/tests/races.rs`, `readings_that_are_overtaken_by_another_routers_revoke_no_key` in `crates/server/src/tenants/tests.rs`, and
`test_keys_that_are_added_faster_than_news_travels_keep_the_cache` in `tests/tenants/test_holders.py`.
