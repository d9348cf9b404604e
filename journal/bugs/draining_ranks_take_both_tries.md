# Two ranks of one engine took both of a request's tries

**Found by** an independent test from field reports (by a model).

**How it showed.** A vLLM of four ranks was shutting down, and answered each request with 500. Clients got those errors beside a sound engine.

**Cause.** After an error the router avoided only the worker that had failed, and the next best was another of its ranks.

**Fix.** It avoids all workers with that bridge's address, unless no other has room.

**Test.** `after_an_error_another_engine_is_asked_and_not_another_rank`.

**Cost.** None.

**Rejected.** Steering other requests from an engine that has answered 500 would let one client's bad requests move every session.
