# New requests get 503 while a router is awake and its bridges are not

**Found by** an independent test of the fixes for stalls (by a model), as a lead. 9bb35fe does the same.

**How it shows.** All nodes pause for 3 to 11 s, and the bridges or engines wake 1.5 s after their router. Requests that came during the pause or just after it get 503 with a retry signal, 1 s after the router woke. With a gap of 0.7 s they are answered.

**Cause.** A new request waits for a second for any worker to appear.

**Fix.** Whatever stopped a router may have stopped its workers. So for 9.3 s after a stall of a second or more, a new request waits for them, within its deadline.

**Test.** `test_a_new_request_waits_for_a_bridge_that_wakes_after_its_router` in `tests/bridges/test_wakings.py`.

**Cost.** A router that wakes and really is cut off sends its clients elsewhere up to 8.3 s later.
