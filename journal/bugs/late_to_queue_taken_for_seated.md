# Late to queue taken for seated

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too.

**How it showed.** An unstreamed request that takes 3.5 s to join its engine's queue, as while a picture is fetched, then waits with no bound (nothing by 20 s), though the gauges count it as waiting.

**Cause.** `served` grows while the gauges count it nowhere, so it passes `SEATED` and is never looked at again.

**Fix.** None has been tried.

**Test.** `late_to_queue_taken_for_seated` in `tests/test_open_engines.py`, which is expected to fail.
