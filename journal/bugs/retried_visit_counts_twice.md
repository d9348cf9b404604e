# A request counted twice when its home lost a router

**Found by** an independent test (by a model).

**How it showed.** 11 requests counted as 15, and 3,968 of 10,000 new tokens were reported as cached.

**Cause.** A second try was sent as a new request.

**Fix.** It carries its admission, and what was cached before its first try.

**Test.** `test_a_request_whose_home_loses_a_router_counts_once_and_gets_no_hit_from_itself`.

**Cost.** One small message for each forwarded request.
