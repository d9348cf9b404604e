# An old purge cut streams when a store joined late

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Routers came back without their folders, and served. The store joined with a purge from long before, and all of
that tenant's streams ended with an error.

**Cause.** Requests ended whenever the ledger retired their generation, however the router had heard of it.

**Fix.** A request is ended only by what is known to be later than it: the purge command itself, which goes to every router, or the tenant's
absence from the router's own file. Comparing the purge's time with the request's would have brought clocks back in.

**Cost.** The blocks cached in between are still erased, since nothing shows that they came after the purge. A router that a failed purge did
not reach lets its running requests finish.

They are lost without any purge too, which is not so at 9bb35fe. The router had begun a second cache for the tenant, and the first store that a ledger meets brings its own back into use
(`Origins::stand_against`). On real processes with no purge, all 16,000 tokens cached in between were computed again, and a prompt from before the restart hit in the store. Nothing was lost if the
store stayed away, or had no earlier cache of that tenant.

**Test.** `test_an_old_purge_that_a_late_store_brings_cuts_no_stream` in `tests/test_purges.py`.
