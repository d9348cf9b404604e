# Route decisions beside 12 million updates a second

**The problem.** At 40,000 decisions a second, timed from when they were due, the p99 was 1.8 ms with no events,
6.5 ms with them and 10 ms during resynchronisation. The target is 1.5 times the first. We blamed the one lock
around the pool of workers. Current figures are in docs/benchmarks/router.md.

Two 32-core AMD EPYC VMs were used. *Small* means 3 or 4 cores for the router on one that ran other work. *Large*
means 16 cores on one that ran nothing else. Figures are p99s in µs at 12M updates/s, unless they say otherwise.

## The wrong guess

Splitting each delay into the pacer's lateness, the wait for a thread and the decision itself showed that the lock
was the smaller part. On the large machine the wait for a thread had a p99 of 3,500 to 4,300, and the decision 900 to 1,300.
With no events the decision's was 55 to 76, and the wait was all of the rest.

A thread that the runtime woke was often queued behind the thread that reads streams, though other cores were idle.
These kernels pack work onto few virtual CPUs (`kernel.sched_vcpu_pack`), so a stock kernel may do it less. The reader
ran for a millisecond or two after each 3 ms nap, and the runtime wakes no second thread while the first is on its way.
With no events the bursts were probes: 80 writes at once, 40 times a second.

The benchmark was at fault too. Its feeders and its spinning pacer stand for other machines, and now have cores of
their own. The idle figure is taken after 2 s of warming up. That did not cure the old code: 4,900 to 6,000.

## The pool

All three with the yields below, on the small machine, three runs each.

| | 40,000/s | The decision alone | 160,000/s |
|---|---|---|---|
| One lock | 197 to 274 | 136 to 198 | 700,000 to 940,000: it falls behind |
| Each seat a published snapshot (`arc-swap`, ec48c6a) | 118 to 146 | 38 to 44 | 712 to 1,039 |
| **Each seat behind its own lock** | 93 to 105 | 32 to 35 | 461 to 732 |

With 3 threads instead of 4, one run could hardly tell the three apart (115, 127 and 121). A seat is written 20 times
a second and more, so a snapshot is often a fresh copy that is in no reader's cache.

Claims are in 256 shards. A decision asks about 35 chunks and nobody claims most of them, so a table of counters
answers those without a lock. Shares and the sample list keep one lock, under which nothing is searched. Two decisions
that overlap do not see each other, but nor do two routers, and workers already settle that. The simulator's output was
the same to the last digit before and after.

We also removed the thread that carries loads, since no lock was long any more. The test that a stuck watcher costs no
lease failed, and it was right: a request's thread can be descheduled while it holds a seat. The thread is back.

## Getting a processor

| | Small, no yields | Large, with early yields |
|---|---|---|
| Nothing more | 342 | 340 to 380 |
| Report threads as batch work with 20 ms slices | 419 | 269 to 351 |
| Report threads at nice 10 | 464 | |
| Request threads with 100 µs slices | 254 | 304 to 378 |
| Report threads in `SCHED_IDLE` | 117 | 210 to 253 |
| The two kinds of thread on separate cores | 69 | 139 to 294 |

The last two work, and neither is a safe default. In `SCHED_IDLE` a flood of requests would end every lease. Pinning
takes two or three cores from requests, and goes wrong when two routers, or a neighbour, want the same cores.

**Chosen: the report threads yield** every 40 µs of work. It needs no privilege and no `unsafe`. It took four rounds:

1. Yields between reports took the small machine from 730 to 960 down to 180.
2. Putting one report thread at a time among the requests showed where the rest was: 81 to 140 for the reader, the
   workers' indexer and the courier, and 196 to 246 for the stores' indexers. One store's batch runs for hundreds
   of microseconds. So the index now calls back between chunk hashes, events and extents.
3. A rule of four times as much work as was given away, meant to protect leases, itself made bursts. Applying it only to a thread that
   is 10 ms behind took 180 to 114 and 149, and resynchronisation from 286 and 417 to 124 and 113.
4. With a busy loop on each of the router's cores, yields took the events' p99 from 61 ms to 112 to 123. An offer that is
   taken for over 1 ms now stops them for thirty times as long, which gives 67 to 76. With two loops a core it is
   123 to 127, against 66 to 111 with no yields. No stream lost its credit in any of these.

## What it costs

We tuned on the small machine, where short naps looked free. On the large one they took the router from 0.83 cores to
between 1.2 and 1.95, against a target of one (80fc550). Large machine, three runs each:

| Nap, µs | Yield every, µs | Groups of probes | Report threads' cores | p99 |
|---|---|---|---|---|
| 3,000 | never | 30 | 0.72 to 0.80 | 4,089 to 4,346 |
| 500 | never | 750 | 0.92 to 1.09 | 860 to 1,784 |
| 500 | 10 | 750 | 0.92 to 1.12 | 291 to 335 |
| 3,000 | 10 | 750 | 0.79 to 1.02 | 264 to 539 |
| 3,000 | 40 | 150 | 0.82 to 0.83 | 283 to 301 |
| **1,500** | **40** | **375** | 0.72 to 0.91 | 217 to 261 |

The first row has the new pool. So on this machine, mending the lock alone would have gained almost nothing.

## Where it ended

The deciding process had huge pages and free threads, where a router now has neither ([latency.md](latency.md)). It is now set up as a
router is (fffc066). Large machine, three runs of each commit in turn, with the same division of cores.

| p99 | No events | 12M updates/s | And resynchronising |
|---|---|---|---|
| 18e1c7e, free threads | 1,397, 1,416, 1,308 | 5,594, 4,957, 4,602 | 4,038, 4,400, 4,931 |
| 24bbe79, tied | 83, 239, 136 | 160, 654, 357 | 220, 577, 352 |
| Its ratio to the first column | | 1.9, 2.7, 2.6 | 2.7, 2.4, 2.6 |

So the tail is about 14 times shorter, and **the target is still missed**, as the idle figure fell by a factor of ten. The decision itself has a p99
of 21 to 46 idle and 38 to 56 under events. The rest is the wait for a thread.

An earlier set of three runs, tied and free in turn, was mostly lost to a busy host, whose virtual CPUs waited 11 to 104 s in a run. Idle p99s of 2,500 to 7,700
say nothing about events. The one calm run gave 136, 270 and 357 tied, and 276, 520 and 533 free: tying halves the tail, and does not mend the ratio.

The small machine's last runs depended on its other work. One with free threads met the target: 77, 98 and 83. Two more, minutes later, gave 151, 1,136 and 2,715, and 203, 1,588 and 5,041.
Tied threads then had a p99 of 1,800 and 5,800 even when idle, which points to another process on those cores. A real router would have freed them.

Two ways forward were tried, and neither is shipped.

- **A core for the report threads alone.** On the small machine, one run gave 79 idle and 82 and 83 under events, which meets the target. With shared cores, the free
  threads gave 88, and 113 and 134. But it takes a core from requests, and a restart would have one core for five indexing threads.
- **Offers between the writes of probes** (07cb830). Timing the reader between its offers showed 50 ms a second in stretches of over 60 µs, and two thirds of that was
  a group of probes, written by the links' own tasks after the last offer. Queueing each session behind its write left 10 to 27 ms. On three cores of the small machine, the median p99 of eight phases
  went from 394 to 254, but the ranges were 155 to 777 and 171 to 714. CPU rose by about 4%. It was ready too late for the fault checks, and was reverted.

**The yields and shorter naps were not as free as the table above says.** That counted only the report threads of the deciding process. A whole router, at the
end, takes 1.05 to 1.12 cores: see [stream-cost.md](stream-cost.md).
