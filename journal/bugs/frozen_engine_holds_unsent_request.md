# A frozen engine held a request that it had not been sent

**Found by** an independent test (by a model), whose records had waits of 4 to 7 s at bridges that had just lost their engines.

**How it showed.** One of two engines froze, and a request came at once whose tenant was not that engine's last. The other engine answered it after 6.8 s.

**Cause.** The request had its turn, and waited in `confirm_process` for a page of the frozen engine. The bridge kept it, since a request that it still holds moves as soon as another engine can take it. But the queue gave that advice only to requests without their last turn. This one passed for the cause of a stall, and so asked the last sound engine only just before its deadline.

**Fix.** The queue is now told of streams too when they really are sent. Until then, any request at a frozen engine is advised to move.

**Test.** `test_a_request_leaves_an_engine_that_freezes_before_it_has_been_sent`. The three 429s of that record were not repeated, so they may have another cause.

**Cost.** One more look at the queue for each stream. We did not time it.
