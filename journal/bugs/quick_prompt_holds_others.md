# A long prompt that ends unseen holds others until they are refused

**Found by** an independent test (by a model). It is open.

**How it shows.** An engine without events, timed at 5,000 tokens a second, computes an unstreamed prompt of 70,000 tokens at once, as after a hit that nobody foresaw. While it decodes, the next request is never sent, and gets a 429 after 9.3 s.
Gauges do not help. With events it is answered.

**Cause.** This was read, not traced. The bridge reports the rest of the predicted compute as its latency, and routers send nothing that is predicted to miss its deadline.
Where gauges show no queue, a short request could be sent to find out.

**Test.** `tests/test_quick_prompts.py`.
