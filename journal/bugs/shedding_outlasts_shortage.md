# Shedding outlasts a shortage where links have little headroom

**Found by** the project's congested fault runs.

**How it showed.** Requests are refused for 7 to 23 s after a shortage of network has ended. The simulator repeats it:
with links of 1.25 or 1.5 times the steady traffic, nine trials took 4 to 15 s to recover.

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
