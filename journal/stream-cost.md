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

The router now uses the second. That is still 3.5 times the p99 with no events, where the target is 1.5. The next step is a
table of workers that decisions can read without excluding each other, with a small lock for each worker.
