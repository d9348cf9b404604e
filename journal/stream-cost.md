# What 2,400 streams cost a router

**The problem.** The index applies 12M updates a second in a fraction of a core. Fed through sockets, the first
real router took 1.7 cores on a quiet machine and 2.5 on a busy one, against a target of one. We expected
decoding to be the rest. The profile's top two lines were the kernel waking threads and putting them to sleep,
and doubling the events changed almost nothing. The cost is 48,000 reports a second, each of which woke a thread
of the request runtime, and then the indexing thread.

All figures are from `bench/run streams` on a 32-core AMD EPYC VM, where a wake-up is dear.

## Fewer wake-ups

| | Cores at 12M/s, busy machine | Quiet machine | Heartbeats only, quiet |
|---|---|---|---|
| Links on the request runtime, 32 threads (6f9a4fb) | 2.1 to 2.5 | 1.66 | 0.25 |
| The same with 4 threads | 1.5 | | |
| The same with 1 thread | 1.1 | | |
| Streams on their own link and thread, which naps up to 3 ms | 1.2 | | |
| The indexing thread naps too (0291c76) | 1.0 | **0.92** | **0.09** |

The busy column's last row, and all the quiet ones, use mimalloc. The rest use glibc's allocator.

Three other ways were weighed and not built. Longer report intervals would make loads staler, and 80 ms would
still cost over a core. Putting each whole link on a napping thread would add the nap to every first token,
where the budget for the router is 1 ms. Making nodes report in step needs clocks that agree.

So each node has **two connections** to a router. Jobs are read at once by the request runtime. Everything else
is read in batches. That costs a router 4,800 sockets instead of 2,400, and 2 ms of event delay. It also means
that no snapshot is ever in front of a token. The nap grows with the fleet, and is zero up to 240 nodes.

## Stores are a thousand times larger

A worker's snapshot takes about a millisecond to apply, and a store's takes seconds. With one queue for all,
eight stores kept every worker's events 0.3 to 1 s behind, and set off the shedding described in
[leases.md](leases.md). Stores now have four threads of their own, and their links are read only as fast as they
are applied. A restart went from never finishing to 3.8 s (7f956bc), and 2.5 s on a quiet machine.

The move to one reading thread then made restarts slower: 5.1, 5.6 and 12.3 s. That thread yielded after each part of
a snapshot, a leftover from when it shared the request runtime, so a snapshot got 48 KiB for every round of 2,400
live reports. Most of those were for streams with no snapshot yet, and were thrown away. It no longer yields, and a node sends no
batches until it is asked for a snapshot. On a machine at a load average of 80 to 140, restarts took 32 to 54 s before,
18 to 31 s without the yield, and 6 to 8 s with both and 32 snapshots at once (d9cce39). The load fell as
those runs went on, which flatters the last.

## A lock that ended every lease

At 40,000 decisions a second, the benchmark's router stopped placing requests at all, and stayed that way. The
reading thread handed each load to routing under routing's lock. Behind 32 request threads it fell seconds behind,
so echoes were read late and leases ended. With no worker responsive, each decision searched the whole fleet,
which held the lock longer still. Loads now go through a mailbox that keeps only each worker's newest, and a thread
of their own (0291c76). A busy lock makes loads skip, and costs no lease.

The lock itself was `parking_lot`'s, which now and then hands itself to a sleeping thread for fairness. Our reading is that the lock
then stands idle for a wake-up, and the queue never drains. Three quiet runs at 12M updates/s:

| | p50 from when a decision was due | p99 |
|---|---|---|
| `parking_lot::Mutex` | 25 to 440 ms | 176 to 947 ms |
| `std::sync::Mutex` | 0.08 to 0.10 ms | 6.1 to 6.6 ms |

The second was still 3.5 times the p99 with no events. That lock is now gone, and was not the main cause: see
[decisions.md](decisions.md).

## Above 2,400 workers

At 50 ms, 10,000 workers would send each router 200,000 reports a second. The one thread that reads them needs about
0.4 of a core for 48,000, so it would fall behind at about 6,000 workers. Sending loads less often than events saves
little, since both go in one write and the write is the cost. So the interval itself goes on growing, to 250 ms at 12,000
nodes. A worker that takes a long job still reports at once.

The price was simulated with the interval forced, on 240 workers of 50,000 blocks and 32 routers, for 40 s at 90% of the
ceiling (for the crowd, at its peak). Cells are two seeds. Nothing was refused.

| Interval, ms | Steady: extra wait p90, p99, s | Computed over never seen | Agents: p99 | Flash crowd: p99 | Computed |
|---|---|---|---|---|---|
| 50 | 0.08, 0.54 to 0.62 | 1.014 | 0.78 to 0.82 | 1.04 to 1.15 | 1.027 to 1.031 |
| 100 | 0.09, 0.56 to 0.63 | 1.016 to 1.017 | 0.79 | 1.31 to 1.56 | 1.034 to 1.039 |
| 210 | 0.12, 0.58 to 0.65 | 1.020 to 1.021 | 0.83 to 0.84 | 1.41 to 1.83 | 1.040 to 1.047 |

So it is not free: at 10,000 workers a crowd near the ceiling waits half as long again at p99, and steady traffic computes
0.7% more. At half the ceiling, steady traffic's p99 moved by 0.01 s. More reading threads would avoid that, for about four cores in
every router. We did not build them. An echo may now wait 250 ms, which leaves one late echo room in its lease.

## Back over one core

A quiet VM with all 32 cores, three runs of each commit in turn.

| | 18e1c7e | 24bbe79 |
|---|---|---|
| Cores, heartbeats only | 0.08, 0.09, 0.10 | 0.17, 0.16, 0.19 |
| Cores at 12M updates/s | 0.73, 0.94, 0.77 | **1.09, 1.12, 1.05** |
| Cores at 24M | 0.86, 0.91, 0.80 | 1.19, 1.16, 1.24 |
| Event delay at 12M, p99, ms | 61, 61, 61 | 61, 59, 60 |
| Resident memory, GB | 2.3 | 1.6 |
| Restart, s | 8.1, 4.6, 4.8 | 5.4, 5.2, 5.5 |

This is a regression, and the target was met before it. Two runs on a busy host had already shown 1.16 and 1.23, with restarts of 6.4 and 8.6 s, and once a p99 of 186 ms
at 24M. We put that down to the host, because on four cores of another VM the two commits took 0.48 to 0.51 and 0.51 to 0.61. That was wrong, and
the quiet comparison came after the code was frozen for its last fault checks.

Three things changed: naps were halved, probes go in 375 groups instead of 30, with yields between reports ([decisions.md](decisions.md)), and routers lost their huge pages. Heartbeats alone
account for 0.08 of the 0.32 cores, which points to wake-ups. The rest was not divided among the three.

On four cores the profile is flat: a quarter is `recvfrom` with its acknowledgements, a quarter the workers' index, a tenth the loads. Two savings were tried there, three runs each.

| | Cores before | After |
|---|---|---|
| The indexing and load threads nap three times as long | 0.57 to 0.60 | 0.60 to 0.61 |
| Reports every 70 ms | 0.66 to 0.73 | 0.58 to 0.60 |

The first cut those threads' wake-ups from 700 a second to 240, and gained nothing. But four cores hid the regression too, so it deserves a run on 32. The second saves 14%, which
would bring 1.09 to about 0.94. We left it, since staler loads cost the fleet more than a tenth of a router's core is worth.

**Naps were not the cause.** Doubling them and probing in a third of the groups (36d9e6a), on 32 quiet cores and in turn with dd2ae72:

| | dd2ae72 | Longer naps |
|---|---|---|
| Cores at 12M updates/s | 1.01, 1.04, 1.22 | 1.05, 1.02, 0.97 |
| Decisions' p99 under events, µs | 286, 215, 438 | 327, 315, 729 |

The CPU is within the noise and the tail is worse, so it was reverted. That leaves the yields and the loss of huge pages.

## A fifth of the reports

Every report crosses the network once for each router, so the interval is now 100 ms in a small fleet and 250 ms at
2,400 workers. Long jobs are still reported at once, and a quiet node's first reports leave after 5 ms. This gives up
the target of 100 ms for an event's delay. With 2,400 real workers a router takes about 10,000 reports a second for 0.6 of
a core, of which indexing is 0.42. The streams benchmark was not run again.

## Bursts and urgent reports

A quiet node could send 32 reports 5 ms apart, and urgent reports had no limit. Both now shrink as the fleet grows.

The first limit, an urgent report every 400 ms at 2,400 workers (ec4ecd5), was a guess, and too low: steady traffic sends 3.5 a second. With 2,400 simulated workers,
hand-backs rose from 1,488 to 16,546. These are single runs of 240 workers and 12 routers at 90% of the ceiling, told that they were 2,400.

| Urgent interval, ms | Urgent burst | Routine burst | Reports in the warm-up's first 10 s | Setbacks | Computed over never seen |
|---|--:|--:|--:|--:|--:|
| None | | 32 | 36,848 | 22 | 1.018 |
| None | | 2 | 29,162 | 23 | 1.018 |
| 100 | 8 | 2 | 17,325 | 26 | 1.018 |
| 200 | 8 | 2 | 13,067 | 29 | 1.018 |
| 400 | 4 | 2 | 9,033 | 334 | 1.021 |

We took 150 ms. We had expected misses to multiply reports tenfold, but the links' paces already hold that to about twice.

## Half the reports from workers with time to spare

Reports and probes, with their acknowledgements, were by our estimate half of all packets at 40,000 requests a second. A stale load costs little when the worker is likely to begin a job at once whatever it is sent.
So such a worker of a large fleet reports every 500 ms. An echo can then be 1.25 s old, which still leaves one late echo room in its lease.

These are single simulated runs of 240 workers and 24 routers, told that they were 2,400. Nothing was refused.

| Share of the ceiling | Interval | Extra wait p90, p99, s | Setbacks | Peer and store tokens | Computed over never seen |
|---|---|---|--:|---|--:|
| 49% | 250 ms | 0.01, 0.12 | 2 | 156, 3 | 1.002 |
| | By slack | 0.01, 0.12 | 1 | 203, 11 | 1.004 |
| 90% | 250 ms | 0.09, 0.61 | 33 | 405, 13 | 1.006 |
| | By slack | 0.10, 0.60 | 54 | 423, 18 | 1.007 |

Switched on and off every 2 s under 8 real routers, it saved 8% of their packets and 9% of the reading thread. With 24 routers, packets for a request went from 35.6 to 28.7, and a router's events from 0.38 of a core to 0.26,
the latter with [longer naps](router-cpu.md#the-roofline-at-2400-workers). Bytes hardly fell, perhaps because the extra copies take back what the reports save.

An idle fleet of this size still sends 265,000 packets a second for its probes. Passing loads on through one router would save most of the remaining reports. We did not build it, since leases need the direct link anyway.
