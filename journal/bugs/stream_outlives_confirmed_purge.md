# A router that slept through a purge went on with its stream

**Found by** an independent test (by a model).

**How it showed.** After a pause of 40 s and a confirmed purge, the stream gave 1,199 more tokens and put its prompt back into a worker's memory.

**Cause.** Only the command itself ended requests, and a router that was silent for 25 s was not sent it.

**Fix.** That router is pending, by the [list of members](purge_lost_with_every_ledger.md). A purge that is heard through the ledger ends requests too, and a worker sweeps again when such a job is cancelled. Ending them all would bring back [an earlier bug](late_store_repeats_old_purge.md), so a request goes on if the ledger's nonce has changed under it: the router has then found a lost ledger, which is older than its own.

**Test.** `test_a_router_that_hears_of_a_purge_late_ends_its_streams` in `tests/clusters/test_members.py`.
