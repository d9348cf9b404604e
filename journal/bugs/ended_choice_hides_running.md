# Ended choice hides running

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too, with 503.

**How it showed.** Beside a stream with `n=2` of which one choice has ended, a begun unstreamed answer is cancelled in a 12 s step.

**Cause.** `is_all_counted` needs the gauges to reach all seats that were asked for, so `has_begun` is never set.

**Fix.** None has been tried.

**Test.** `ended_choice_hides_running` in `tests/test_open_engines.py`, which is expected to fail.
