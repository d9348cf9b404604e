# Two kinds of refusal in the fault check through bridges

**Found by** the project's fault check, with `--bridged --only fleet,light`.

**How it showed.** From 2 s after the fivefold overload, 82% and 89% were answered, against a limit of 95%. 505a473 had 87%. The flooding tenant was
shed for 7 s, while first tokens took 2 s at p90. 0bad6c5 had 98% or more on a machine of its own. A run of 9bb35fe on this one was void, since its clients fell 31 s behind.

When round trips rose from 160 to 400 ms at a light load, 65 and then 16 requests were shed, mostly for congestion. Both times an overload had come
earlier in the run. With nothing before it, the fault passed four times of four, and 505a473 passed five of five.

**Cause of the second.** The router's window on the network was itself the shortage. At 35 requests a second, few orders arrive in one of its rounds, so the measured rate was mostly chance and the limit sank below a round trip's traffic.
One cold prompt could also fill all of it. What waited for the window then counted as an overload. A model of the door with no queue anywhere shed in about one run of thirteen.

**Fix.** While most pings show no queue, the limit does not shrink below about 48 orders, and the largest order in flight does not count. The model then shed in none of 600 runs.
The test is `a_route_that_grows_longer_in_steps_sheds_no_light_load`.

| Also tried, on clear links | Runs that shed | Why not |
|---|--:|---|
| Only leaving the largest order out | 5 of 600 | |
| Only the floor, with no draining | 17 of 600 | |
| Never shrinking at all, or a gain of 1.5 or 2 | 0 | A real shortage's queue then passed for distance, and two tests of it failed |
| Not counting what is held | 5 of 600 | A real shortage was shed too late |

**Cost.** A small router's window stays open a little longer as a real shortage begins.

**Cause of the first.** A router's own overload ends 1 to 2 s after the flood, but it goes on shedding on the others' word. Those requests count as growth, and so do the flood's last large prompts, which have waited for over 5 s.
Two such periods make a second overload, which feeds itself for 4 s.

**Fix.** For 6 s after a flood, which is an overload in which more requests are held than pass, a new overload must look like a flood too, and other routers' blame counts only then.
The test is `what_a_flood_leaves_behind_is_no_overload_unless_it_lasts_or_the_flood_returns`.

**Failed at first.** Ignoring the others' blame for all of those seconds. A router that is short of CPU refuses requests before its door, so its growth falls off in the middle of a flood, and it then let 2 s of the flood in.

**Cost.** A mild overload that follows a flood is shed up to 6 s later.

**What is left.** All these runs had four cores of a busy machine, where the check wants eight free ones, and its clients were 0.85 to 1.9 s late. From 2 s after the overload, 87% were answered before the fix.
With its first form 100% and 72% were, and with its last 99.7%. In that last run a starved router also answered late, and the flood's goodput was 0.81 against 0.9.
A whole run of `fleet,light` with the last form answered 99.1%, and had no breach but three of the alarms below.
One with the first form refused nothing while there was room. It had one refusal after 10.4 s beside long answers, which was not traced and did not repeat, and [two alarms about tenants](own_first_try_counts_as_hit.md).

**After a router wakes.** The first of these has since been [traced and fixed](../burst-or-overload.md) on stand-ins, by rules that bridges share. An independent test (by a model) traced two runs of `--quick --bridged` on a busy machine, from the clients' records alone. In both, the backlog of a router's pause of 6.5 s nearly filled the engines for 8 s or more, while one of the eight was away.

- One run refused 31 requests where the check expects room. Shedding began 3.5 s after the waking, and hit only the tenant with half the traffic, though nothing answered then had waited for over 4.3 s. The backlog probably passes for an overload, since the other router's line grows behind it.
- In the other, a cold context of 2 s took 11 s, so a request was refused with most of it computed. Its engine spent the rest of that time on short prompts.

**Two more, neither traced.** Both are from [an independent run](../proof.md#the-projects-own-fault-check) on a busy machine, and neither has a test of its own.

- With clients that retry as the SDKs do, thousands of refusals went on for 14 s after all engines woke from a freeze of 12 s.
- On stand-ins, with round trips of up to 400 ms at a light load, one of 1,994 requests was refused at its deadline. It was unstreamed, with 36,620 tokens.

**A burst after a flood.** An overload took 3.6 s to fade once its flood had gone. A burst in that time was shed at an idle engine, which kept the overload going.

**Fix.** An overload is over once its line is empty, and nothing has joined that for 0.5 s. A run of `--bridged --only overload,delay` on a crowded machine then had no breach.

**Cost.** A flood that pauses for that long must last 2 s again before it is shed. Of the simulator's 81 cases, 64 held on seed 11 against 65. Of 24 further runs of agents, where that one miss was, 11 held both before and after.

**Still open.** Where other requests keep passing through the line, an overload fades as slowly as before. The refusals after a freeze of all engines were not traced.

**Tests.** `test_an_engine_that_a_flood_has_left_takes_a_burst_that_it_has_time_for` in `tests/overload/test_fairness.py` and `a_burst_is_not_shed_once_a_flood_has_left_the_line` in `routing/src/admission/line` show the fix. The test after the second is expected to fail.
`test_engines_refuse_nothing_after_an_overload_or_for_a_longer_route` in `tests/routing/test_faults.py` keeps its mark, and may pass or fail.
