# A silent home held a request past its deadline

**Found by** an independent test (by a model).

**How it showed.** A request that had queued for 8 s in its model's only cell got its 503 after 17.1 s, when the link stalled.

**Cause.** With no other cell to ask, the first router waited for the link to close.

**Fix.** It refuses once the home is silent and the request's time is up.

**Test.** `test_a_request_that_has_queued_in_a_silent_home_is_refused_before_the_link_is_given_up`.

**Cost.** None.
