# A long prompt that ends unseen holds others until they are refused

**Found by** an independent test (by a model). It stays open for engines that have no gauges.

**How it shows.** An engine without events, timed at 5,000 tokens a second, computes an unstreamed prompt of 70,000 tokens at once, as after a hit that nobody foresaw. While it decodes, the next request is never sent, and gets a 429 after 9.3 s.
Gauges do not help. With events it is answered.

**Cause.** This was read, not traced. The bridge reports the rest of the predicted compute as its latency, and routers send nothing that is predicted to miss its deadline.

**Fix.** While the gauges show no queue, the rest of a prompt whose end will not show is reported as 4 s at most, like the wait for a seat. That still steers requests to other engines, and lets one in after about 3 s if there is no other. Its answer then ends the prediction. If it has to wait, the gauges show that, and the whole prediction is back.

**Why not without gauges.** Nothing would show that an unstreamed request waits, so it could hang for as long as the prompt takes. That is worse than a refusal.

**Test.** `tests/bridges/test_quick_prompts.py`.

**Fixed for plain text.** An engine without gauges is now [asked for a stream](one_seat_engine_loses_long_answers.md), whose first token ends the prediction. The bug remains for other requests, as with tools.

**Closed.** Whole responses are now [made from streams](../folding.md), and a prediction for any other work holds requests up for at most 4 s.
