# A worker grants its link by its whole queue

## The problem

Eight workers' links carry about 20 agents' turns a second. At 30, good answers fell to 17.3 a second, turns waited 7.5 s at p90, and refusals took 9.4 s. A *good* answer has at most 3 s of extra wait, and ends within a second of its pace.

A job was let in by the work that it could not pass. Short copies pass long ones, so they kept entering, and the long ones starved at the worker, where nothing is shed. The door saw no backlog, because it counted only compute.

## Options

These are simulated: `long-agents` on eight workers, one seed, steps of 50 s. The commit "Try workers' grants of seats and links" has the later trials.

| Rule | At 30/s: good a second | Wait p90 | Refusal p90 | At 60/s: good | Refused at 18/s |
|---|--:|--:|--:|--:|--:|
| As it was | 21.5 | 6.0 s | 9.7 s | 32.9 | 0 |
| A long copy needs a queue of at most 0.5 s | 23.6 | 3.4 s | 3.0 s | 39.5 | 0 |
| That, and an overload sheds after 1.5 s at the door | 23.7 | 3.2 s | 2.5 s | 39.9 | 0 |
| That, but a fleet that is only full sheds too, and links count as backlog | 25.0 | 2.7 s | 1.7 s | 40.3 | **2** |
| Shedding when full, and far busier tenants' copies do not count | 25.5 | 2.4 s | 1.7 s | 39.7 | 0 |

The grant gives most of the gain. Leaving out busier tenants' copies keeps a flood from shutting a quiet tenant out, and did no harm. Shedding when merely full refused 0.4% of a load that fitted on real processes too, so it was dropped.

| Real processes, single runs | At 30/s: good, wait, refusal | At 60/s |
|---|---|---|
| As it was | 17.3, 7.5 s, 9.4 s | 20.3 |
| A queue of 0.5 s, shedding after 1.5 s | 21.0, 3.1 s, 1.7 s | 27.9, 2.5 s, 1.0 s |
| 0.4 s, and 0.75 s | 22.4, 2.6 s, 1.0 s | 28.3, 2.2 s, 0.8 s |

A turn of 170,000 tokens takes 2.3 s to read when no relay is idle, so the waits are near what the links allow.

## Who is shed for waiting

At first an overload shed any request that had been passed for that long. That cost something each time:

- At 1.25 s, the median refusal passed a second in five of fifteen simulated overloads of compute.
- At 0.75 s, all who had gathered before an overload was found were shed at once. A fleet at half of its pace then refused in 1.5 s at p90, against a limit of 1.
- After a region's loss, one of the survivors' own turns was refused.

For compute, a place in line does predict the wait. So only a request that waits for a link or [a seat](seat-grants.md) is shed for its time.

Outside an overload, a request with 6 s left needs no grant, so the rule refuses nothing by itself. Bridges report their reads in the same queue, and get the same rule.

## The same rule for compute and engines' seats

Four stand-in engines of 32 seats, behind bridges, carry about 21 turns a second. At 1.5 to 3 times that they still answer as many, but 11 to 18 a second are good, and waits are 4 to 6 s at p90. **That misses the aim of 90%.**

I tried granting nothing, in a full fleet, while a peer's short job had waited at that worker for 0.5 s, or a long turn for 1 s. Good answers rose from 13 to 16 a second on average, in one pair of runs on crowded cores.
But in the simulator a quiet tenant's cold prompts then missed their limit beside five floods of turns, and the fleet idled for up to 3% of the time. It is kept only as the commit "Try granting nothing while a worker's peers have waited".

## Shedding still outlasts a shortage

Grants do nothing for [that bug](bugs/shedding_outlasts_shortage.md), since its queues are in the hosts' networks and not at workers. With links of 1.5 times, four simulated seeds recover in 3 to 7 s, as before.
One congested fault check on crowded cores recovered from all seven dips within 2 s. It missed the limit of 3 s after starved workers (5 s) and the burst (4 s), and refusals took 3.7 s at p90 while workers starved.

Two of its tests ask for more than any end to shedding can give:

- With links of 1.25 times, the second seed misses the limits and refuses 217 requests with **no shortage at all** (`--seconds 0`).
- With links of a hundred times, the burst still takes 4 s on both seeds tried. Nothing may be shed in its first two seconds, and what is let in then must be computed with the spare quarter of the fleet.

A refused turn's tokens also come back with the next turn. Eight seconds at half of the traffic leave four seconds of them, and a spare quarter needs 16 s to carry those if all come back.
