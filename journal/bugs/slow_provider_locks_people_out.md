# A slow provider was never heard

**Found by** an independent test (by a model).

**How it showed.** A provider took 1.6 s for each of its two pages. After 71 s its new key still got 503, and its withdrawn key 200.

**Cause.** A fetch was thrown away after 3 s, so that it would fit in a request's wait. Slowness then counted as an outage, in which the old keys serve.

**Fix.** A fetch has 20 s, whatever requests do, of which 4 s are for each connection. It begins every 30 s. So its verdict always comes within the minute for which the last one may be used, and a running router refuses nobody when its provider begins to hang.

We considered letting the old keys serve once a fetch is a few seconds overdue. That takes a slow provider for a failed one again, just after a start or a pause, when the keys are oldest.

**Cost.** Providers are asked twice as often. If one takes connections and never answers, a router that starts or wakes gives tokens a 503 for 20 s, where it was a wait of 3 s. Keys are not affected.

**Test.** `test_a_slow_provider_is_heard` in tests/tenants/test_tokens.py. The case `hangs` of `test_an_outage_locks_nobody_out_and_lets_nobody_in_across_a_restart` now asserts that 503 first.
