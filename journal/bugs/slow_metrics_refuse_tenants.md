# A slow /metrics page refused tenants

**Found by** an independent test (by a model).

**How it showed.** Two tenants took turns on an idle engine whose `/metrics` took 6 s. Every request got a 429, after up to 25 s.

**Cause.** Each waiter read the start time in turn, under one lock, and gave up after 5 s. Nothing else could confirm the pass.

**Fix.** After a second, a [short trial](swap_without_start_time.md) runs beside the reading, and either confirms the pass. Nobody waits over a second for another's check.

**Test.** `test_tenants_are_answered_while_their_engines_metrics_are_slow` and `test_slow_metrics_hide_no_swap` in tests/test_engine_history.py.

**Cost.** While the page is slow, a change of tenant takes a second or two. An engine whose answers show no hits still needs the page.
