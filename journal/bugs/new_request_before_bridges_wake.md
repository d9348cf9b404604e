# New requests get 503 while a router is awake and its bridges are not

**Now a limit**, in [docs/promises.md](../../docs/promises.md), since we know of no fix. Its test is no longer expected to fail, and asserts what does hold.

**Found by** an independent test of the fixes for stalls (by a model), as a lead. 9bb35fe does the same.

**How it shows.** All nodes pause for 3 to 11 s, and the bridges or engines wake 1.5 s after their router. Requests that came during the pause or just after it get 503 with a retry signal, 1 s after the router woke. With a gap of 0.7 s they are answered.

**Cause.** A new request waits for a second for any worker to appear.

**Why no fix is possible.** A router whose workers are about to wake has heard just what one that is cut off from them has heard: nothing. The second must soon send its clients to another router, and the first would have to keep them.
Any wait fails one of the two, and only the first can be mended by the client's retry at no loss.

**Test.** `test_a_new_request_waits_for_a_bridge_that_wakes_after_its_router` is expected to fail, and may pass.
