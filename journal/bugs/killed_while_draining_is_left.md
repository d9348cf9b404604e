# A router that was killed in its drain was said to have left

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** Its streams were cut, and the cluster was called healthy.

**Cause.** The fix of `draining_router_called_live` set the flag for leaving at the signal. The same flag had meant that the drain was over.

**Fix.** The last summary has a flag of its own, and silence without it is a loss.

**Test.** `test_a_router_has_left_only_if_it_finished_its_drain` in `tests/operations/test_monitoring.py`.

**Cost.** None.
