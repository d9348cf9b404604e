# A distant router that kept stalling held limited requests for over 10 s

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** With stalls of 0.9 s in every 1.9 s and a round trip of 1.4 s, a third of requests were refused beside an idle worker.

**Cause.** Each stall made the router uninformed again, and a request waited anew at each turn of its loop, with no deadline over all.

**Fix.** The router knows up to what time it has been informed. A request needs only the news from before it came, unless a later sleep was long enough to end the links. All its waits end after 7 s. If the counts are still missing then it gets a 503, since judging without them could give a second minute. The router's own stall no longer counts as its arbiter's silence.

**Test.** `test_a_far_router_that_keeps_stalling_answers_in_time` in `tests/tenants/test_accounts.py`.

**Cost.** The longest wait in that case is about 5 s. A request that was waiting for its verdict when a long pause began may get a 503.
