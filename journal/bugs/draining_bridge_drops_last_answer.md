# A draining bridge lost the end of its last answer

**Found by** an independent test of clients and connectors (by a model), and one of recorded traffic.

**How it showed.** After SIGTERM a bridge that was 0.2 s or a slow link away exited as its engine finished, and the client got an error.

**Cause.** It waited only until the bytes were with its own kernel. Its idle link closed first, and the router then gave the job link 250 ms.

**Fix.** A bridge asks each router's link for a receipt, and it exits when all have answered or their links have ended.

**Test.** `test_a_stopped_bridge_waits_until_its_router_has_the_last_answer`.

**Cost.** Two new signals on a link. A frozen router holds a bridge's exit for the 10 s that its link lasts.
