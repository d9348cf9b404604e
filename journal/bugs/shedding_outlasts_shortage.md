# Shedding outlasts a shortage where links have little headroom

**Found by** the project's congested fault runs.

**How it showed.** Requests are refused for 7 to 23 s after a shortage of network has ended. The simulator repeats it:
with links of 1.25 or 1.5 times the steady traffic, nine trials took 4 to 15 s to recover.

On ample links too, an independent test (by a model) had 3 and 5 refusals later than 5 s after conversations had offered 150% for a minute.

**Cause.** The links really are full for that long. The turns that were refused come back inside their sessions' next
prompts, and their blocks must still be sent and stored. Writes to the store are over half of what workers send, and
they stay about 25% above their steady rate for 10 s, which is all the headroom. With links of five times the traffic
after the same shortage, refusals ended within 2 s on all of four seeds.

**Fix.** Open. These were tried on four seeds, with a shortage of 8 s and links of 1.25 times.

| Change | Seconds of refusals afterwards | Answered in the shortage, over what its links could carry |
|---|---|---|
| None | 6, 12, 3 and 4 | 1.1 to 1.2 |
| An overload ends once its growth is under a tenth of what passes | 4, 12, 3 and 4 | 1.1 to 1.2 |
| Writes pause for four times the store's delay beyond 50 ms | 4, 10, 3 and 3 | 1.2 to 1.5 |
| The same, and they are dropped past 2,048 blocks | 0, 9, 0 and 4 | 1.3 to 1.6 |
| They pause for ten times the delay, and are dropped past 512 blocks | 1, 15, 1 and 0 | 1.4 to 1.9 |

Only dropping writes helps much, and it does not cure the second seed. It was not kept, because a store that is slow or
50 ms away would then lack the prompts that moved streams need. The next thing to try is to drop them only while routers
say that they are shedding for the network.

The test asks for more than an end to refusals: on its second seed, waits miss their limit with no shortage at all.

On real nodes with links of 1.5 times, two runs of the congested fault check on a busy machine had no refusal 3 s after
any shortage. Both missed another limit: while workers were starved, refusals took 1.3 and 1.9 s at p90, against 1 s.
The first also missed it in the long dip, and had one slow second 8 s after that. Slow refusals have [a cause of their own](mild_overload_refuses_slowly.md).
A third run refused for 4 s after the fivefold burst, and one at 1.25 times missed the limit after six shortages.

**Tests.** `a_fleet_with_little_headroom_stops_shedding_when_a_shortage_ends` and
`a_fleet_with_some_headroom_stops_shedding_when_a_burst_ends` in `sim/src/congestion.rs` are expected to fail.

**Cost.** None.

**A second attempt, on real nodes.** These are single runs with links of 1.5 times, on four cores of a busy machine. The first and the last had all faults, and shared their cores with builds. The others had only these three.

| Change | Recovery from the long dip, starved workers and the burst | Refusals at p90 in the first two |
|---|---|---|
| None | 6, 5 and 5 s | 0.5 and 3.4 s |
| A held request counts as growth until it is served, growth needs no share of the work, and a mild overload keeps what has waited | 1, 1 and 4 s | 0.3 and 0.4 s |
| That, a wait of 1.4 s counts as growth, and others' blame always counts | 1, 3 and 11 s | 0.3 and 0.3 s |
| Only the first and third parts, and counting only where the worker's queue is long | 8, 4 and 10 s | 3.8 and 0.4 s |

The second row came nearest. It was not kept, because in the simulator it refused 58 requests on one seed of four, where eight workers at 80% lost one, and none was refused before. The door sees nothing for the first 5 s of a mild overload, since the queue forms at the workers.

**A third attempt, at the window.** These are simulated, with 24 workers, links of 1.5 times and a shortage of 8 s, on seeds 1 to 8. They are in the commit "Try forgiving minor tenants, and other rules for the window".

| Change | Seconds to recover |
|---|---|
| None | 5, 13, 3, 2, 0, 5, 3, 3 |
| Aim for 0.15 s of queueing, not 0.25 | 3, 6, 3, 2, 0, 4, 2, 4 |
| A delay that fell in a drain is no distance at all | 5, 10, 2, 3, 0, 2, 5, 6 |
| Distance falls as soon as pings are quicker | 3, 10, 3, 2, 0, 4, 3, 3 |
| On clear links, the window neither drains nor shrinks | 5, 7, 1, 3, 0, 6, 2, 6 |
| That, with the first and third changes | 3, 10, 2, 3, 0, 1, 3, 5 |

None holds on all seeds, so none was kept. **The burst's debt is not only the network's.** With links of a hundred times the traffic, two seeds still took 6 and 4 s to recover from it, against 7 and 8.

**A fourth attempt, with other routers' facts.** With links of 1.25 times, three simulated seeds took 5, 15 and 15 s to recover. Counting the other routers' lines as backlog gave 15, 11 and 15. Ending an overload once the line is empty and the median worker is idle changed nothing.

**A fifth attempt, at the workers' queues.** A whole congested check of 7c246034, with links of 1.5 times on a crowded machine, had four breaches. Recovery from the long dip at the workers and from the burst took 12 s or more,
and refusals took 1.01 and 2.4 s at p90 in that dip and while workers were starved. Refusals ended within 2 s of both, and only long waits went on.

In the burst's first two seconds, when nothing may be shed, routers let in six seconds of the fleet's compute. At the usual load that backlog needs about 13 s to drain.
So the fleet was made to count as full once the median worker had 0.35 s of short jobs, which keeps more at the door. Each pair of runs below was side by side, with clients up to 1.3 s late.

| | Recovery from the burst | From starved workers | Refusals at p90 while they starved |
|---|--:|--:|--:|
| Unchanged | 6 and 8 s | 9 and 3 s | 2.2 and 3.9 s |
| Changed, in the first run with a bound on each worker's short jobs too | 8 and 5 s | 10 and 2 s | 0.5 and 2.1 s |

In the simulator, recovery from the burst stayed at 5 to 15 s on six seeds. The change was not kept.

**Given up** after five attempts, none of which met the limits.

**A sixth attempt** [found that shedding began late](../finding-overloads.md), and about halved the recovery from a burst or a dip. The limit of 3 s is still missed.
