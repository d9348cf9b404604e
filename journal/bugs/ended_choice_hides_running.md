# Ended choice hides running

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe too, with 503.

**How it showed.** Beside a stream with `n=2` of which one choice has ended, a begun unstreamed answer is cancelled in a 12 s step.

**Cause.** `is_all_counted` needs the gauges to reach all seats that were asked for, so `has_begun` is never set.

**Fix.** The rule in [who_waits_in_an_engine](who_waits_in_an_engine.md) replaced the guess. It follows the rise of the counts and not their level, and an answer may have begun if they may include it.

**Cost.** That of [the rule](who_waits_in_an_engine.md): probes of one token, and requests in doubt that wait late. One that the counts only may include is kept through a slow step too. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_an_unstreamed_answer_outlives_a_slow_step_beside_a_choice_that_has_ended` in tests/bridges/test_places.py.
