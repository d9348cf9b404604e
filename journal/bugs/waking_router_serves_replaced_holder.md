# A request that waited at a router reached a cache that had changed hands, or been purged

**Found by** an independent test of the [trails](revoked_key_inherits_cache.md) (by a model).

**How it showed.** A router slept through "AB, A, B". It woke, took B for a rotation, and held B's request until its links were back. The request hit the prompts of A.
Likewise, a request that was held at a router that had been cut off from a purge hit an engine's purged blocks (`held_request_hits_purged_engine_cache`).

**Cause.** A request's tenant was fixed when its body had come, which may be before its router has heard the ledger.

**Fix.** Before each order to a worker, a request that has no token yet checks that its key still leads to that cache, and gets 503 if not. A router has a node's ledger before it uses the node.

A second test (`briefly_frozen_router_serves_replaced_holder`) froze the router for less than its lease, so that the order crossed the workers' news on the wire. So after a change of a tenant's keys, its requests
now wait until every worker with a lease has answered that change. The answer comes on the link that carries the worker's news, and after it.

**What was weighed and dropped.** A worker cannot refuse such an order by itself, since it looks like a request of the last holder's that is allowed to finish.

**Cost.** One more lookup of the key for each attempt. After an edit of its keys, a tenant waits for one round trip to the workers, or up to 2.5 s if one has just fallen silent.

**Test.** The two tests that end in `gives_a_waiting_request_no_hit` in `tests/tenants/test_holders.py`.

**That test was wrong at first.** With no further sleep, its shorter case failed 6 runs of 32, and 1 of 40 at 6be979a. In all nine failures that were read, the request came about 0.3 s after the revoking edit and 20 ms before the router
took the file in. So it was checked against a reading in which its key was still the first holder's, within the half second that an edit is allowed. The router now sleeps half a second more, which is still well within its lease.
