# Congestion

These runs are older than [today's admission](../admission.md). [The manual](../../docs/benchmarks/congestion.md) has newer ones.

    bench/run faults --congested 1.5 --load 0.76                  # 6 minutes
    bench/run faults --congested 1.25 --load 0.76 --sdk-retries
    bench/run congestion [--quick] [--headroom 1.5] [dip:workers:2 starve:routers:5 ...]

These run real workers on four hosts, each a network namespace. They measure steady traffic, and cap every link at a multiple
of that. The load continues through each shortage. In a *dip*, one role's links carry half their steady traffic. Recovery is the time from a
shortage's end until every later second keeps the limits on waiting and refusals. Its limit is 3 s, and figures that miss a limit are bold.

**With 20 workers on links of 1.5 times their traffic, the fleet recovers within 3 s from most shortages, but not always from a long dip at the workers, starved workers or a burst.** With 48 workers, or on tighter links,
it misses that limit after other dips too. It does not collapse. Give links more than 1.5 times their steady traffic if you can.

The figures are from single runs, built as a release without link-time optimisation. Those with 20 workers are of 656a442, on six cores of a busy AMD EPYC machine. Those with 48 are of 0bad6c5, on 8-core AMD EPYC machines.
Such machines differ in speed by up to a factor of two. No answer was wrong.

## 20 workers, in the fault check

The load is about 70% of the ceiling, and each run has 124,000 requests. The clients were at most 0.06 s late. Shortages come in this order, and each is watched
for 12 s before the next begins, so one may inherit the last one's backlog. A request that is still waiting when the next begins counts only its wait until then, unless that is already over 3 s.

| Recovery from | Links at 1.5× | At 1.25×, with SDK retries |
|---|--:|--:|
| No shortage | 0 s | 0 s |
| A dip of 2 s at the workers | 2 s | **5 s** |
| The same at the stores | 0 s | 0 s |
| The same at the routers | 0 s | 1 s |
| A dip of 20 s at the workers | **10 s** | **12 s or more** |
| The same at the stores | 0 s | **12 s or more**, for one refusal |
| The same at the routers | 1 s | **7 s** |
| A dip of 8 s at the workers | 1 s | 3 s |
| Two frozen workers | 0 s | 0 s |
| Workers at half their CPU | **4 s** | **11 s** |
| Starved stores | 0 s | 0 s |
| Starved routers | 0 s | 0 s |
| A fivefold burst of 3 s | 3 s | **8 s** |

| During a lasting shortage | Answered at 1.5× | At 1.25× | Time to a refusal at 1.5× | At 1.25× |
|---|--:|--:|--:|--:|
| A dip at the workers | 1.38 | 1.38 | **2.5 s** | 0.25 s |
| At the stores | 1.96 | 1.94 | None refused | None refused |
| At the routers | 0.96 | 1.13 | 0.25 s | 0.25 s |
| Workers at half their CPU | 1.14 | 1.22 | **1.9 s** | 0.95 s |
| Limit | 0.8 | 0.8 | 1 s | 1 s |

Workers at half their CPU make only a mild overload, which takes long to notice.

Answers are a multiple of what the scarce resource could carry of the usual traffic. Times are at p90, and both leave out a shortage's first 5 s. Requests [wait at a router's door](../../docs/architecture.md#admission).
Once routers have declared an [overload](../../docs/architecture.md#overload), they refuse what cannot begin soon after 0.25 s.

## 48 workers, in `bench/run congestion`

Routers and stores have a host each. Links are at 1.5×, and each shortage has a step of 35 s. The first run had a virtual machine to itself, at 69% of the ceiling. The second had eight pinned cores of a busy shared machine
and its stores in memory, at 74%.

| Shortage | Recovery, in the two runs | Answered of those sent meanwhile |
|---|--:|--:|
| A dip of 2 s at the workers | 0 and 0 s | 100 and 100% |
| Of 20 s at the workers | **8 and 6 s** | 45 and 56% |
| Of 10 s at one host | 3 and 1 s | 100 and 100% |
| Of 5 s at the routers | **8** and 1 s | 44 and 52% |
| Of 10 s at the stores | 0 and 0 s | 100 and 100% |
| A worker on each host is frozen | 0 and 0 s | 100 and 100% |
| The workers get CPU for a fifth of the time, for 5 s | **6 and 6 s** | 68 and 63% |
| The same for the routers, or for 10 s for the stores | 0 and 0 s | 100 and 100% |
| A lasting dip at the workers | | 42 and 47% |
| Five times the traffic for 2 s, in the second run only | **23 s** | 41% |

A request takes 7,100 to 8,400 bytes in about 12 packets between hosts here. [Large fleets](../../docs/benchmarks/scale.md) have figures of their own.

A router counts refusals for its links under the cause `congestion`. `quillpath-sim congestion` plays such shortages on a virtual clock, and
`cargo test` runs some of them. The journal explains [the window](../congestion.md) and [the door](../door.md).

## 20 workers, at fb731e2b

The load is about 70% of the ceiling, and links are at 1.5×. Each shortage is watched for 12 s before the next begins.
This is one run of 124,000 requests, on five cores of a busy machine. [Runs of single faults](../finding-overloads.md#what-each-part-gains) took 2 to 12 s after the long dip, starved workers and the burst.

| Shortage | Recovery | Answered meanwhile | Time to a refusal |
|---|--:|--:|--:|
| A dip of 2 or 8 s, frozen workers, or starved stores or routers | 0 to 1 s | | |
| A dip of 20 s at the workers | **12 s or more** | 1.16 | 0.75 s |
| At the stores | 0 s | 1.96 | None refused |
| At the routers | 0 s | 0.84 | 0.25 s |
| Workers at half their CPU | 2 s | 1.18 | **2.5 s** |
| A fivefold burst of 3 s | 3 s | | |
| Limit | 3 s | 0.8 | 1 s |

Answers are a multiple of what the scarce resource could carry of the usual traffic. Times are at p90, and both leave out a shortage's first 5 s. Requests [wait at a router's door](../../docs/architecture.md#admission).
Once routers have declared an [overload](../../docs/architecture.md#overload), they refuse what cannot begin soon after 0.25 s.
