# A router that woke took tokens of a withdrawn key

**Found by** an independent test (by a model).

**How it showed.** A provider withdrew a key while a router was frozen for 70 s. On waking, the router answered 10 of 10 tokens of that key.

**Cause.** The keys were refreshed by a timer, and nothing checked their age when they were used. Remembered tokens had the same gap.

**Fix.** No token, new or remembered, is judged by an attempt that began over a minute ago. It waits for the next. A timeout that fires late shows that the router stood still, so it does not count as the provider's failure.

**Cost.** A remembered token takes one more read lock and one reading of the clock. That was not timed. After a long pause, tokens wait for one fetch.

**Test.** `test_a_router_that_was_frozen_asks_the_provider_before_it_takes_a_token` in tests/tenants/test_tokens.py. It takes a minute.
