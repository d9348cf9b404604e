# A woken router cancelled a request that had been served all the while

**Found by** an independent test of the fixes (by a model).

**How it showed.** A router paused for 9.4 s while a long prompt was computed, or an engine's unstreamed answer decoded.
It then answered 503.

**Cause.** The deadline's timer ran before the worker's reports of the request's own time had been read.

**Fix.** After a stall of a second or more, a request that is at a worker has half a second for those reports. It gets
that again only after some own time was reported, so repeated stalls cannot keep it for ever.

**Test.** `test_a_request_that_was_being_served_outlasts_its_routers_pause` in `tests/routing/test_router_pauses.py`.

**Cost.** If the request was only queueing, its refusal comes up to half a second later.
