# An engine gets more requests than seats during a takeover (open)

**Found by** an independent test (by a model), whose records had up to 11 requests on 8 seats.

**How it shows.** A draining bridge fills both seats of an engine, and its heir sends a third request. That waits in the engine, outside the bridge's fair order.

**Cause.** This was read, not traced. `Seats::takes_stream` counts only the bridge's own requests.

**No fix was tried.**

**Test.** `an_heir_leaves_the_seats_that_a_draining_bridge_still_fills`, which is expected to fail. It runs on a virtual clock. One on real processes was dropped, since its heir did not serve within 30 s in 3 of 20 runs.
