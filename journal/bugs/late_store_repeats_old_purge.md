# An old purge cut streams when a store joined late

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Routers came back without their folders, and served. The store joined with a purge from long before, and all of
that tenant's streams ended with an error.

**Cause.** Requests ended whenever the ledger retired their generation, however the router had heard of it.

**Fix.** A request is ended only by what is known to be later than it: the purge command itself, which goes to every router, or the tenant's
absence from the router's own file. Comparing the purge's time with the request's would have brought clocks back in.

**Cost.** The blocks cached in between are still erased, since [nothing shows that they came after the purge](foreign_disk_empties_caches.md). Other late purges
[do end requests](stream_outlives_confirmed_purge.md). Without a purge [the blocks are kept](late_store_hides_warm_cache.md).

**Test.** `test_an_old_purge_that_a_late_store_brings_cuts_no_stream` in `tests/clusters/test_purges.py`.
