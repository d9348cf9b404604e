# An engine gets more requests than seats during a takeover (open)

**Found by** an independent test (by a model), whose records had up to 11 requests on 8 seats.

**How it shows.** A draining bridge fills both seats of an engine, and its heir sends a third request. That waits in the engine, outside the bridge's fair order.

**Cause.** `Seats::takes_stream` counts only the bridge's own requests. That lets a stream take its place in the engine's queue beside the engine's direct clients.

**Tried, and not kept.** For as long as a drain may last, the heir counted other clients' seats against streams, as it always does against unstreamed requests. On the virtual clock, that ended the bug.
But gauges do not say whose a request is. With direct clients keeping both seats full, a moved stream was then held in the bridge for the whole 300 s, where it had been sent at once. So it would be lost, which is worse than a wait out of order.

**A fix needs** the draining bridge to tell its heir how many seats it still has, and to leave the heir's alone. That is a new message within a group.

**Test.** `an_heir_leaves_the_seats_that_a_draining_bridge_still_fills`, which is expected to fail. It runs on a virtual clock. One on real processes was dropped, since its heir did not serve within 30 s in 3 of 20 runs.
