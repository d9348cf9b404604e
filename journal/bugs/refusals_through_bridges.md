# Two kinds of refusal in the fault check through bridges

**Found by** the project's fault check, with `--bridged --only fleet,light`.

**How it showed.** From 2 s after the fivefold overload, 82% and 89% were answered, against a limit of 95%. 505a473 had 87%. The flooding tenant was
shed for 7 s, while first tokens took 2 s at p90. 0bad6c5 had 98% or more on a machine of its own. A run of 9bb35fe on this one was void, since its clients fell 31 s behind.

When round trips rose from 160 to 400 ms at a light load, 65 and then 16 requests were shed, mostly for congestion. Both times an overload had come
earlier in the run. With nothing before it, the fault passed four times of four, and 505a473 passed five of five.

**Cause.** Not found for either. The first may be [shedding that outlasts a shortage](shedding_outlasts_shortage.md), since engines have no store and compute again what the flood evicted.

**Fix.** Open, and not tried.

**Test.** `test_engines_refuse_nothing_after_an_overload_or_for_a_longer_route` in `tests/test_faults.py` is expected to fail. It may also pass, since the
first has been seen on only one machine, and the second does not repeat reliably.

**Cost.** None.
