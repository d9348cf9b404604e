# The first refusals of a mild overload take up to 3 s

**Found by** the project's congested fault runs.

**How it showed.** While workers had half of their CPU, refusals took 1.3 and 1.9 s at p90, against the check's limit of 1 s. A later run had
0.97 s. No wait was over 10 s.

**Cause.** The simulator repeats it with no congestion, at 1.0 to 2.5 s on five seeds of six. Workers' queues fill first, and the door's then has to
grow for 2 s. So shedding begins 6 to 11 s into the shortage, and the check leaves out only 5 s. The slow refusals are mostly those
that were being held at that moment.

**Fix.** Open. Shedding sooner would refuse bursts that the fleet can carry. Leaving those already held to wait would keep a backlog.

**Test.** `a_fleet_that_has_lost_half_of_its_pace_refuses_at_once` in `sim/src/overload.rs` is expected to fail.

**Cost.** None.

**Tried since, and not kept.** Two changes together met the limit. A request that was held went on counting as growth while it queued at a worker, and one that had waited for a second was shed only if 2.5 times as much work came as passed.
Refusals then took under a second at p90 on all of twelve simulated seeds, and 0.37 s on real nodes with starved workers. But what was kept had to drain. In that run of the congested fault check, recovery from the burst took 10 s where it had taken 5, and refusals in the long dip took 3.8 s.
Builds shared the cores in both runs. See [the other attempts](shedding_outlasts_shortage.md).

**Fixed** by [the new admission](../admission.md). A held request gains patience more slowly, so the backlog stays at the door, and the line's tail is refused at once. The simulator's test passes unchanged.

**Again.** That test held by luck, and failed once [routers shared their usage](tenant_at_one_router_loses_share.md): six of twelve seeds took a second or more at p90. A request that has waited for 0.875 s now stays if only a second's work is before it, and all twelve take 0.75 s at most.
In 30 simulated overloads, refusals then went on for 3.2 s afterwards on average, against 2.8 s.
