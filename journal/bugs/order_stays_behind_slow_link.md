# A request stayed behind a slow link until its deadline

**Found by** an independent reading of the code (by a model), as a lead.

**How it showed.** A picture of 15 MiB went to a bridge whose link carried 1 MiB a second. It got 429 after 9.3 s, though another engine was idle. The last release served it.

**Cause.** Since `large_bodies_cut_streams.md`, a router counts a worker as heard while any message in its line moves. Silence had been the only thing that moved such a request.

**Fix.** After 2 s in the line, an order that has not begun to leave, or whose own pace would miss the deadline, goes to a worker with a short wait, if there is one. Otherwise it keeps its place.

**Tried.** On paper, counting only the order's own progress as life. That makes a suspect of a healthy worker, and with only one worker it ends the attempt in a burst that would have passed.

**Test.** `test_a_request_that_a_slow_link_cannot_carry_in_time_goes_to_another_engine`.

**Cost.** The router does not know the other link's line, so when all are long a request may lose its place for nothing.
