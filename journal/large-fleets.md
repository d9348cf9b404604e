# What a large fleet's chats cost

**The problem.** Through 2,400 workers and four routers on 32 cores, a streamed chat cost 18 CPU-ms, where 6,000 a second allows 5. From 9bb35fe to 92908b1b, idle workers' CPU had doubled,
the warm-up took 2.5 times as much, and the extra wait at p99 rose from 16 ms to 240.

Figures are single runs of `bench/run fleet` on a quiet 32-core AMD EPYC virtual machine, without link-time optimisation, unless they say otherwise. No answer was wrong.

## The roofline

A worker of such a fleet finds its caches cold each time that it runs. An idle one pays 55 to 85 µs for a wake-up, and a busy one about 115 with its writes. Checking and reading blocks is a tenth of its profile. So wake-ups and writes are the things to count.
These are estimates for a chat at 6,000 a second, with batches of 90 ms.

| | What cannot be avoided | CPU-ms |
|---|---|--:|
| Worker | 0.5 ms of hashing, 4.4 ticks and 4 other wake-ups, 20 writes | 1.3 |
| Router | A request of 0.3 ms, 16 reads, 45 writes | 1.0 |
| Client | A body of 130 KB, 45 reads | 0.6 |
| Store | A miss and a write | 0.1 |

Offered 6,000 a second, the four took 12.9, 11.9, 3.8 and 1.1 cores, and 23% were refused. That is about 6.4 ms for each answer, so **the target is missed.** The last build refused 27% there, and 1% at 4,000.

## The regression had two causes

**Idle workers** woke 20 times a second in place of 8. Each link to a router had gained a check every 500 ms, and each worker a look at the stores every second, with a new connection every tenth time.
Tokio wakes a thread twice for most timers, first at the multiple of 64 ms before the time.

**The warm-up and the wait come from a storm of copies.** A closed loop fills the machine. Busy workers then report a low pace and idle ones their full pace, so sessions move, and their copies take more CPU.
The more CPU a warm-up took, the more later turns had to copy their prompts, probably because its copies had evicted sessions. One copy takes 0.2 s, so p99 jumps once 1% of requests make one.

| | Warm-up, s | Tokens copied for a request at 1,500/s | Extra wait at p99, ms |
|---|--:|--:|--:|
| 9bb35fe | 28 | 183 | |
| Before this work | 48 | 765 | |
| A run in which no storm began | 31 | 326 | 21 |
| The same build, with workers at `nice` 10 | 61 | 1,117 | 287 |
| Three runs of a later build | 61 to 102 | 1,115 to 1,211 | 286 to 302 |
| With copies priced at the fleet's pace, and the new admission | 35 | 402 | 18 |

We did not bisect. Since 9bb35fe, time lost in a copy lowers a worker's pace too, which would close the loop.

## Each change

| Change | Gain |
|---|---|
| Ticks on a `timerfd`, links' checks in step, fewer dials to sound stores, spills that leave with tokens | Idle workers from 2.6 cores to 1.7, and stores from 0.17 to 0.05. With batches of 90 ms in place of 50, busy workers went from 13.4 to 8.5 |
| A probe puts its link's check off, and reports leave with tokens | Idle workers to 1.4 cores, and from 10 wake-ups a second to 7. Busy ones from 32 to 28 |
| `up` gives each of four routers 8 threads in place of 32 | Routers from 8.2 cores to 5.8 at 1,500/s, and workers from 8.5 to 7.8 |
| From 100 workers on, a copy is priced at the mean pace of prompts' holders | One pair of warm-ups, of 450 workers at `nice` 10 on six shared cores: 25 million tokens copied, and then 19 |
| `load` keeps a connection on one thread, naps, and compares events in place of parsing them | From 2.3 CPU-ms a chat to 1.3, in part from the longer batches |

## All changes together

An independent test (by a model) timed streamed chats on 2,400 workers, with 92908b1b and 94c5a262 in turn, three times each, on the same kind of machine. The later build also has the changes to a request's path, a token's path and admission.
No request was refused, failed or wrong.

| Range of three runs | 92908b1b | 94c5a262 |
|---|--:|--:|
| Chats measured | 44,467 to 45,272 | 44,750 to 45,108 |
| Routers, CPU-ms a chat | 6.32 to 6.41 | 4.39 to 4.71 |
| Workers | 8.60 to 8.92 | 5.75 to 6.11 |
| Stores | 0.49 to 0.50 | 0.38 to 0.43 |
| Clients | 2.18 to 2.25 | 1.25 to 1.33 |
| Extra wait at p99, ms | 235 to 304 | 214 to 243 |
| Routers' memory, GB | 1.63 to 1.83 | 1.49 to 1.53 |
| Ready after, s | 9.9 to 10.9 | 10.0 to 10.9 |
| Idle routers, cores | 0.70 to 0.77 | 0.74 to 0.75 |
| Idle workers | 2.45 to 2.59 | 1.24 to 1.44 |
| Idle stores | 0.16 to 0.17 | 0.04 |
| Routers' warm-up, CPU-s | 374 to 386 | 340 to 397 |
| Workers' warm-up | 989 to 1,207 | 1,005 to 1,443 |
| Stores' warm-up | 103 to 112 | 88 to 101 |
| Whole run, s | 131 to 137 | 129 to 146 |
| Whole run, CPU-s | 3,002 to 3,207 | 2,693 to 3,213 |

A chat costs about a third less. But the workers' warm-up was dearer in two runs than in any of the old build's, and p99 is still that of a copy. So **the storm was not yet cured** on this traffic, and the single run with 18 ms above did not repeat here.

The same test was then repeated with 7e0dbcba, in which a holder counts once in 16 requests (see below). That is its only change to the choice of a stand-in, but the host was also kinder to the old build, so the gain is not that change's for certain.

| Range of three runs | 92908b1b | 7e0dbcba |
|---|--:|--:|
| Routers, CPU-ms a chat | 6.28 to 6.47 | 4.02 to 4.28 |
| Workers | 8.66 to 8.82 | 4.90 to 5.45 |
| Stores | 0.47 to 0.48 | 0.27 to 0.32 |
| Clients | 2.20 to 2.27 | 1.18 to 1.24 |
| Extra wait at p99, ms | 110 to 220 | 14 to 20 |
| Routers' warm-up, CPU-s | 344 to 375 | 164 to 207 |
| Workers' warm-up | 925 to 988 | 445 to 554 |
| Whole run, CPU-s | 2,874 to 2,931 | 1,726 to 1,952 |

It was repeated once more with db0626b7, which also has the changes of [many-cores.md](many-cores.md), at 1,500 chats a second. A chat then cost just under half as much as before.

| Range of three runs | 92908b1b | db0626b7 |
|---|--:|--:|
| Chats measured | 44,673 to 45,168 | 44,924 to 45,009 |
| Refused, failed or wrong | 0 | 0 |
| Routers, CPU-ms a chat | 6.40 to 6.49 | 3.18 to 3.41 |
| Workers | 8.66 to 8.96 | 3.87 to 4.06 |
| Stores | 0.46 to 0.49 | 0.25 to 0.27 |
| Clients | 2.26 to 2.29 | 0.91 to 0.97 |
| Extra wait at p99, ms | 39 to 246 | 13 to 15 |
| Routers' memory, GB | 1.67 to 1.84 | 1.17 to 1.21 |
| Routers' warm-up, CPU-s | 271 to 381 | 150 to 164 |
| Workers' warm-up | 712 to 1,109 | 399 to 436 |
| Whole run, CPU-s | 2,530 to 3,095 | 1,505 to 1,590 |

## What failed

- **Lower priority for workers.** On six shared cores, starved routers lost their leases in a warm-up, so we took that for the cause. At full size it doubled the warm-up, which is how we found the storm.
- **Counting a holder at every request.** If one starved worker held the prefix that all traffic used, it passed for the fleet, and turns stayed there beside 399 idle workers. A holder now counts once in 16 requests.
  A few dozen starved holders with most of the traffic can still mislead. The timings above are from before this change.
- **Job links on a few threads that nap** cut routers' wake-ups from 93,000 a second to 72,000, and their cores from 8.3 to 8.2. "Read job links beside the clients again" removes it.
- **Asking workers for batches of 180 ms** while the router is late: 27% were refused at 6,000/s, against 23%.
- **Two threads for 300,000 tokens a second** in `load`. They were full, and added 70 ms to every wait.

## The store's writes

The benchmark's runs have no owner, so tags were not [the cause](cost-of-fixes.md), and the profile was flat. A batch now goes to the kernel 128 KiB at a time, and the disk is started on it at once. The two were not timed apart.

| Million blocks a second, in turn | 9bb35fe | Now | Medians |
|---|---|---|--:|
| Light profile | 4.02, 3.95, 4.26 | 3.36, 3.86, 3.94 | -4%, from -38% |
| Full profile | 1.80, 2.70, 2.63 | 2.28, 2.52, 2.46 | -6%, from -24% |

A block still takes about 14% more CPU in the light profile, and 23% in the full one.

## Left open

A lone job wakes its worker every 8 ms, and each short turn asks a store for blocks that it nearly never has. By our count, each is under a tenth of a worker's cost.
[many-cores.md](many-cores.md) goes on from here.
