# Requests beside a frozen router are refused late, and without its name

**Found by** an independent test (by a model).

**Cause.** Each request that needs an engine's record saved takes its own try of 3 s, in turn. Five of eight reached their deadline first.

**Fix.** All requests that waited for a try share its failure, so each gets the 503 that names the router within about 3 s. One that comes later makes a new try.

**Test.** `test_first_requests_beside_a_silent_router_learn_its_name`.
