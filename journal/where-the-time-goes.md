# Where the time goes at full size

The main job is 40,000 streamed chats a second on 2,400 workers. [`bench/run full-size`](../docs/benchmarks/scale.md#running-it) runs it, and measures all that is below.
Chats are `long-answers`: about 30,000 tokens in, and 200 out at 50 a second, from light workers at speed 1. Every answer is checked.

The runs are in order. [The last ones](#030-sustained-on-the-second-run) are of this release.

## a2ddcd25: 20,000 a second held once, and 30,000 collapsed

We tried three times on one set of machines, with a release build. **40,000 was never reached,** since a step that leaves so much unanswered ends the run. No answer was wrong.

| Try | Routers; workers on a machine | Result |
|---|---|---|
| 1 | 36; 80 | It started in 16 s, and collapsed 20 s into a warm-up at three times the speed. A minute later routers credited 620 to 1,080 of 2,416 nodes. We stopped it |
| 2 | 28; 63 | It warmed up at twice the speed. **20,000 a second collapsed** after 29 s: 35% refused, and 85 streams failed |
| 3 | The same, with cores that never halt | **20,000 was sustained,** with nothing refused. **30,000 refused 3 to 10% for 33 s, and then collapsed:** 35% in all, and 27 failed |

The machines were AMD EPYC virtual machines of 8 cores, and 4 for most stores. Their speeds differed by a factor of two. Of 88, we left out the 14 that lost 4 to 34% of their time while busy.
Each router had a generator beside it, over HTTP/1.1 with no affinity. Machines talk through tunnels that use their own cores, with a round trip of 4 ms at the least. The tables are of try 3, whose fast tiers were full.

### Phases

| Phase | Half had finished | 90% | All | The limit | How we counted it |
|---|--:|--:|--:|--:|---|
| Start | 7.1 s | 11.4 s | 11.7 s | About 1 s | An estimate. Routers, and then all others, start a process and make a few round trips. 135,000 handshakes are under 0.2 s of these cores |
| Warm-up | 161 s | 180 s | 187 s | 141 s | 10.2 billion tokens computed, by 2,400 workers at 30,000 a second |
| 20,000 a second for 60 s | 65.7 s | 66.0 s | 66.1 s | 66 s | The last cold prompt computes for 2 s, and streams for 4 |
| 30,000 a second for 60 s | 72.9 s | 75.6 s | 76.1 s | 66 s | The same, but a third was refused |

### One request, in milliseconds

Stages are from routers' spans of one request in a hundred. "Slowest 1%" is the mean of those whose first token came last.

| Stage | 20,000: median | p99 | Slowest 1% | 30,000: median | p99 | Slowest 1% | The limit for the median |
|---|--:|--:|--:|--:|--:|--:|---|
| Reading and tokenising | 0.8 | 106 | 73 | 9.6 | 3,041 | 764 | About 0.2: a pass over 131 KB, and 217 new tokens |
| In line at the router | 0.02 | 0.9 | 145 | 0.02 | 8,296 | 7,735 | 0 |
| Choosing a worker | **20** | 130 | 65 | 25 | 675 | 129 | 4: nine in ten ask another router |
| At the worker, until the first token | 46 | 364 | 1,463 | 62 | 2,532 | 1,738 | 18: a round trip, and 217 tokens at its pace |
| The answer | 3,985 | 4,080 | 3,951 | 3,966 | 6,649 | 396 | 3,980, by its pace |
| **First token, at the client** | **79** | 992 | | 1,471 | refused | | **23** |
| A token's age | 52 | 219 | | 105 | 5,509 | | 45, with batches of 90 ms |

At 20,000 the slowest 1% are mostly cold prompts, which the pace holds for up to 2 s. The extra wait was 0.15 s at p90 and 0.47 s at p99.

### Machines, in cores of the mean machine, until 90% had finished

"Queued" is the time that its nodes' threads were ready but had no core. "Pressure" is the share of the time in which some thread was so held up, and in this try includes the spinning that kept cores awake.

| Phase | Machines of | Computing | Kernel and network | On disk | Stolen | Idle | Nodes on a core | Queued | Pressure |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Start | routers | 0.2 | 0.8 | 0 | 0.4 | 6.7 | 0.3 | 0.2 | 14% |
| | workers | 0.6 | 0.8 | 0 | 0.4 | 6.3 | | | 19% |
| Warm-up | routers | 1.2 | 1.6 | 0 | 0.8 | 4.4 | 0.9 | 1.2 | 41% |
| | workers | 1.0 | 1.7 | 0 | 0.7 | 4.6 | 1.3 | 2.7 | 38% |
| | stores | 0.4 | 1.5 | 0 | 0.6 | 2.0 | 0.6 | 1.5 | 51% |
| 20,000 | routers | 1.5 | 2.5 | 0 | 0.8 | 3.1 | 2.0 | **4.0** | 58% |
| | workers | 0.6 | 1.5 | 0 | 0.7 | 5.2 | 0.9 | 1.4 | 33% |
| | stores | 0.3 | 1.1 | 0 | 0.5 | 2.6 | 0.4 | 0.6 | 40% |
| 30,000 | routers | 2.0 | 2.7 | 0 | 0.9 | 2.4 | 2.5 | **6.8** | 69% |
| | workers | 1.0 | 1.8 | 0 | 0.8 | 4.4 | 1.5 | 3.6 | 43% |
| | stores | 0.4 | 1.4 | 0 | 0.6 | 2.1 | 0.6 | 1.4 | 50% |

Nothing waited for a disk or for memory. In the start, workers' machines waited for the routers, and in the warm-up all waited for the workers' pace.

| At 20,000 a second | Cores | The limit | How we counted it |
|---|--:|--:|---|
| Routers | 56, or 2.8 ms a chat, 40% in the kernel | 11 | A program with bare sockets takes 0.55 ms for a chat's reads and writes, on another machine |
| Workers | 34, or 1.7 ms | 14 | The hashing that the model demands took 0.7 ms, on that machine |
| Stores | 3 | | |
| Generators | 17, or 0.8 ms | 11 | The other end of those sockets |
| All else on the machines, which is mostly the tunnels | **92** | | It follows the packets |
| Withheld by the hosts | 54 | | |
| Packets between machines | **99 a chat** | 15 | A job, its batches and its blocks, with their acknowledgements |

### Why the last were last

| Phase | Why |
|---|---|
| Start | Waiting for others: a router is done once the last workers' machine has joined. The last three were within 0.1 s of each other |
| Warm-up | Not a slower machine: the last three had 0.92 to 1.11 of the median speed. In try 2 the last came 40 s after the 90%, and its host withheld 3.0 cores |
| 20,000 | There is no tail |
| 30,000 | A fault of the whole fleet. Every router refused, from 6,000 to 40,000 requests. The worst lost 2.6 cores to its host, and the next three no more than the rest |

### The collapse

Tries 2 and 3 went the same way, and in neither had the mean machine less than two idle cores.

1. A few machines stall, and workers' machines resend five to twenty times as many segments.
2. Within 4 s routers take the delay for congestion, and limit their windows. That caused 81% of the refusals in try 2, and 50% in try 3. Streams move for silence: 49,000 and 9,000 times.
3. Routers close slow links, and workers dial again. Try 2 logged 60,000 departures and 25,000 dials that timed out. The fleet took 45,000 and 30,000 snapshots.
4. Without credit, requests go to the wrong workers. Reads from the stores rose from 1 token a request to 835 and 1,179 over the whole step, and computed tokens to 1.3 times the never seen. That fills the network further.

**So the machines mostly waited, and the cure is in how they coordinate.** In order: a slow link must not be closed, nor credit lost with it; an idle fleet must not send 1.4 million segments a second; and a router must wake less often. Its profile is flat and half in the kernel, with waking up at the top.

**Wrong guesses.** We expected more routers to be the cure, and planned for 36. But each adds 2,400 pairs of links, and the workers' machines gave way first. We also gave back 13 machines just before try 1 collapsed, which may have disturbed the tunnels.
And we trusted the first survey, which keeps all cores busy. Machines that lost under 6% there lost up to six cores in try 2, and four while the fleet idled: a core that halts waits for its host to run it again.
With a spinning task of the lowest priority on each core (`--keep-awake`), no workers' machine lost over 1.0 on average, against 4.5. That is the only change in try 3, but each ran once.

The three tries took 182 core-hours.

### How to lay out a router's machine

Four fleets of one router and 150 workers then tried what might cure the queueing, with a quick build of f1ceffc2 and no filling. Each cell has the four routers' machines, at 2,500 chats a second for 16 s. It took 22 core-hours.

| The router's threads | Refused, of 40,000 | Its cores | Its threads queued |
|---|---|--:|--:|
| 8, the default | 0, 0, 0, 0 | 3.6 to 3.7 | 4.0 to 4.4 |
| 8, with cores kept awake | 9,349, 0, 0, 4,783 | 2.7 to 3.7 | 3.2 to 4.2 |
| 4 | 6,010, 5,260, 0, 1,459 | 3.1 to 3.5 | 0.8 to 1.4 |
| 4, kept awake | 11,585, 1,871, 4,510, 4,583 | 2.9 to 3.0 | 1.2 to 1.4 |
| 4, each tied to a core | 11,957, 0, 3,130, 140 | 3.3 to 3.5 | 1.0 to 1.2 |
| 8, over HTTP/2 | 0, 0, 6,319 with 3.0 cores stolen, 0 | 2.5 to 3.4 | 2.3 to 5.1 |
| 4, over HTTP/2 | 4,385, 0, 6,556 with 2.3 stolen, 0 | 2.4 to 3.0 | 1.4 to 1.9 |

Fewer threads queue less and carry less, so the queueing was no fault to cure. Keeping a router's cores awake costs it capacity, so `--keep-awake` now leaves routers' machines alone.
No machine got past 6.4 busy cores. A survey cannot find the machines that will lose time: in try 2 its figures had a correlation of 0.04 with the step's, and even the warm-up's only 0.53.

## 498d9a51: no collapse up to 50,000 a second, and no rate sustained

This is one run of a release build with thin link-time optimisation and no profile. It had 32 routers, 40 machines of 60 workers and 8 of stores, and the fast tiers were full.
Generators spoke **HTTP/2 with affinity by conversation,** and did not follow weights. So more than the code differs from the run above. Only workers' and stores' cores were kept awake.
The machines were new ones, on busier hosts. Of 84 we left out four, which lost 30 to 43% of their time, and kept nine that lost 11 to 27%. All 30 million answers were checked, and none was wrong.

| Requests a second | Refused (limit 0.1%) | Routers that refused | Failed | Extra wait p90 (0.5 s), p99 (3 s) | Token's age p99 (0.25 s) | Routers', workers' cores | Cores withheld | Largest router, GB |
|---|--:|--:|--:|---|--:|---|--:|--:|
| 30,000 for 60 s | **0.20%** | 2 | 0 | 0.19, 1.8 | **0.40** | 59, 47 | 78 | 3.5 |
| 40,000 for 180 s | **0.73%** | 5 | 0 | 0.33, **3.2** | **0.35** | 69, 64 | 74 | 5.0 |
| Again | **2.1%** | 9 | 0 | 0.37, **refused** | **0.36** | 69, 65 | 74 | 5.9 |
| Again | **1.3%** | 8 | 0 | 0.38, **refused** | **0.35** | 71, 65 | 75 | 5.7 |
| 40,000 for 60 s, with faults | **0.74%** | 7 | **2** | **0.59**, **3.4** | **0.49** | 72, 74 | 78 | 6.0 |
| 50,000 for 60 s | **1.8%** | 11 | 0 | **0.59**, **refused** | **0.37** | 79, 83 | 71 | 6.2 |

Computed tokens stayed within 1.04 times the never seen, and no step took over 532 snapshots. We ended the run there for lack of time, so 60,000 and 70,000 were not tried. It took 297 core-hours.

**The faults** came together, 20 s in: 8% of the workers froze, and a router and a store were killed. The limits held again after **29 s,** against a target of 5. But that says little, since routers on starved hosts were refusing as much in the four seconds before.
The wait at p90 was back under 0.5 s after 7 s. Two streams that broke with their router were refused when they resumed at another.

### Phases

| Phase | Half had finished | 90% | All | The limit, counted as above | Why the last were last |
|---|--:|--:|--:|--:|---|
| Start | 6.4 s | 20.2 s | 20.7 s | About 1 s | Routers waited for the last nodes. We did not find which |
| Warm-up | 189 s | 196 s | 287 s | 152 s | One machine lost 4.1 cores to its host, and was slow to make its requests |
| 30,000 for 60 s | 65.8 s | 66.1 s | 67.1 s | 66 s | No tail |
| 40,000 for 180 s, three times | 186 to 187 s | 188 s | 188 to 190 s | 186 s | No tail in time. Refusals have one: see below |
| With faults | 67.0 s | 67.9 s | 69.3 s | 66 s | |
| 50,000 for 60 s | 67.3 s | 68.1 s | 68.7 s | 66 s | |

### One request at 40,000 a second, in milliseconds

These and the next table are of the first step at that rate.

| Stage | Median | p99 | Slowest 1% | The limit for the median |
|---|--:|--:|--:|--:|
| Reading and tokenising, with the lines for them | 0.35 | **1,447** | 1,398 | 0.2 |
| In line at the router | 0.02 | 328 | 495 | 0 |
| Choosing a worker | 15 | 164 | 92 | 3 |
| At the worker, until the first token | 63 | 970 | 1,076 | 17 |
| The answer | 3,984 | 4,258 | 3,810 | 3,980 |
| **First token, at the client** | **92** | 3,370 | | **21** |
| A token's age | 56 | 354 | | 50, with batches of 100 ms |

### Machines at 40,000 a second, in cores of the mean machine

| Machines of | Computing | Kernel and network | On disk | Stolen | Idle | Nodes on a core | Queued | Pressure |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| routers | 1.9 | 2.4 | 0 | 1.1 | 2.6 | 2.2 | 3.6 | 41% |
| the three routers that refused most | 1.3 to 1.7 | 1.7 to 1.9 | 0 | **3.1 to 4.0** | 1.0 to 1.5 | 2.0 to 2.2 | 6.3 to 7.5 | 52 to 58% |
| workers | 1.1 | 1.7 | 0 | 0.9 | 4.3 | 1.6 | 3.5 | 45% |
| stores | 0.5 | 1.5 | 0 | 0.7 | 1.3 | 0.7 | 2.8 | 61% |

| For a chat | a2ddcd25 at 20,000 | 498d9a51 at 40,000 | The limit |
|---|--:|--:|--:|
| Routers' CPU | 2.8 ms | **1.7 ms** | 0.55 |
| Workers' | 1.7 ms | 1.6 ms | 0.7 |
| Generators' | 0.8 ms | 0.6 ms | 0.55 |
| All else, mostly the tunnels | 4.6 ms | 2.6 ms | |
| Packets between machines | 99 | **53** | 15 |

Some of that fall is only fixed cost spread over more chats. Each further chat between 30,000 and 50,000 cost routers 1.0 ms, and 36 packets. So 32 routers have about 30 cores that do not grow with the load.

### What stands in the way

**It is now the tail: routers on machines that lose their cores.** This counts each of the 32 routers in each of the three long steps.

| Its host withheld, on average | Routers | Of which refused any | Refusals |
|---|--:|--:|--:|
| Under 1 core | 61 | 3 | 5,138 |
| 1 to 2 | 25 | 10 | 34,018 |
| Over 2 | 10 | 9 | 260,423 |

They were different machines from step to step, so no survey can leave them out. Nine refusals in ten were for the router's own CPU, while the mean router's machine had 2.6 idle cores.
That is the case that [weights](passing-load.md) are for, and this run did not use them: a generator shares its router's machine, and we feared that passing chats on through the tunnels would starve it further. That was a guess.
The next run should follow weights, best with generators on machines of their own. We did not record tokens' ages for each router, so cannot say that they too come from those machines.

**One worker went silent for good.** In the first step it stopped being credited by the routers, and stayed so for 265 s, until we restarted it. It was alive and idle, with its links open, and had logged four times that one router "went silent".
The run waits for every node between steps, so that cost four minutes. The restarted worker began the later steps with an empty fast tier.
It is unexplained. [Two workers with one incarnation](bugs/workers_share_an_incarnation.md) show like signs, and 4893ff5e mends that, but the run's log counts speak against it. We kept no logs of single workers.

## 7e2be591: weights end the refusals, and the tunnels bound the rest

**40,000 a second were again not sustained.** This is a release build of 3c5f0767, with the changes of 4c64dea9 and fc29c03f, and a patch that changes routers' settings between steps. It is the commit 7e2be591.
Generators sat beside the routers, spoke HTTP/2 with affinity by conversation, and **followed weights.** The fast tiers were full. All 20.9 million answers were checked, and none was wrong.

We started 78 machines of 8 cores and 8 of 4, and ran two fleets on them. The first had 36 routers, 40 workers' machines and 8 of stores, and left out two small ones.
Two of its routers' machines lost about 3 cores from the warm-up on. So we ended it, **gave those two back,** and started a second with 35 routers and 41 workers' machines. Within minutes another was starved.

| Fleet, and step at 40,000 a second | Refused (limit 0.1%) | Failed (0) | Passed on | Extra wait p90 (0.5 s), p99 (3 s) | Token's age p99 (0.25 s) | Routers', workers' cores | Cores withheld | Packets a chat |
|---|--:|--:|--:|---|--:|---|--:|--:|
| 1: 25 s, workers and stores kept awake | **0.13%** | **3,786** | 5.6% | 0.43, **19** | **0.40** | 76, 73 | 37 | 60 |
| 1: 25 s, none kept awake | 0 | **1,584** | 4.5% | 0.21, **16** | **0.27** | 73, 72 | 16 | 58 |
| 1: 25 s, all kept awake | **0.71%** | **464** | 8.4% | **0.78**, **17** | **0.57** | 71, 74 | 57 | 60 |
| 1: 25 s, as the first, but a busy router holds no batch back | 0 | 0 | 4.0% | 0.29, **8.7** | **0.29** | 74, 73 | 36 | 58 |
| **2: 180 s, default settings** | 0.020% | **125,614** | 5.8% | 0.25, **endless** | **0.32** | 74, 81 | 27 | 57 |
| **2: 180 s, batches of 140 ms, none held back, and the starved router stopped** | 2 requests | **20,571** | 6.2% | 0.27, **9.0** | **0.27** | 75, 82 | 34 | 52 |

Every failure was a client that gave up after 20 s of silence. All but the last step also left over 2% of the never-seen tokens undone. The second fleet kept no cores awake.
We made the last step's three changes together and by hand, so its report does not list them. The stopped router's 2.8% went to the others too, and are mostly not counted as passed on.
Computed tokens stayed within 1.03 times the never seen, and the largest router had 5.9 GB. No worker stayed silent between steps.

**Not run:** the faults, a third long step, a shorter batch and higher rates. The second start used their budget. The run took 267 core-hours, and a small one before it 12.

### Phases of the second fleet

| Phase | Half had finished | 90% | All | The limit, counted as above | Why the last were last |
|---|--:|--:|--:|--:|---|
| Start | 8.4 s | 12.8 s | 13.4 s | About 1 s | Routers waited for the last nodes |
| Warm-up, at 3.5 times the speed | 102 s | 133 s | 189 s | 81 s | Generators were still making the steps' requests. The last one's host withheld 2.8 cores |
| First 180 s | 187 s | 188 s | 205 s | 186 s | That machine's uploads were timing out |
| Between the steps | | | 101 s | 3 s | It had 123,000 unanswered requests to send again |
| Second 180 s | 187 s | 188 s | 190 s | 186 s | No tail |

The first fleet's warm-up took 184, 247 and 306 s, since each generator made 41 million requests.

### One request in the first long step, in milliseconds

| Stage | Median | p99 | Slowest 1% | The limit for the median |
|---|--:|--:|--:|--:|
| Reading and tokenising | 0.37 | **21,520** | 22,873 | 0.2 |
| In line at the router | 0.02 | 23 | 2 | 0 |
| Choosing a worker | 25 | 127 | 1 | 3 |
| At the worker, until the first token | 55 | 1,703 | 1 | 17 |
| The answer | 3,982 | 4,147 | 35 | 3,980 |
| **First token, at the client** | **95** | failed | | **21** |
| A token's age | 52 | 319 | | 50 |

The slowest are bodies that never arrived whole. The limits assume an idle tunnel's round trip of 3 ms. Under this load its median was 18, which accounts for most of both middle stages.

### Machines in that step, in cores of the mean machine

| Machines of | Computing | Kernel and network | On disk | Stolen | Idle | Nodes on a core | Queued | Pressure |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| routers | 2.2 | 2.6 | 0 | 0.2 | 2.9 | 2.1 | 1.8 | 32% |
| the starved router | 1.8 | 2.6 | 0 | **2.2** | 1.4 | 1.9 | 6.3 | 54% |
| workers | 1.4 | 2.1 | 0 | 0.5 | 4.0 | 2.0 | 2.5 | 27% |
| stores | 0.7 | 1.9 | 0 | 0.1 | 1.3 | 0.8 | 1.8 | 48% |

A chat cost routers 1.9 ms, workers 2.0 and generators 0.7. All else, mostly the tunnels, took **3.6 ms, or 146 cores.** These machines were slower than the last run's, or busier: every role cost more.
Of the routers' 74 cores, clients' threads took 60, workers' streams 5.8, the indexer 3.1, the main runtime 2.5 and loads 2.1. A router credited 2,347 of 2,416 nodes on average, and 2,261 at the least. The fleet opened 2,600 to 4,000 connections a second.

### Where a token's age comes from

Each host ran two sleepers, and sent a datagram to another every 20 ms. The generators counted tokens older than 0.25 s, of which 1% are allowed.

| In the first long step, ms | Median | p90 | p99 | p99.9 |
|---|--:|--:|--:|--:|
| Lateness of a sleeper that goes first, on routers' and workers' machines | 0, 0 | 0, 0 | 2, 3 | 9, 10 |
| The same, at the nodes' priority | 0, 0 | 1, 1 | 5, 6 | 19, 22 |
| **A round trip between the two** | **18** | **65** | **3,950** | over 5,000 |
| The same in the small run, with 10,000 packets a second in place of 28,000 | 2 | | 6 | |

**Hosts hardly stall. The tunnels queue.** In every step one or two workers' machines had a median round trip of 0.7 to 3 s, some with under half a core withheld. Routers moved work off those, which so served a tenth to two thirds of their share.

| Tokens older than 0.25 s | First long step | Second |
|---|--:|--:|
| All | 1.38% | 1.12% |
| Of those, in streams that had fallen behind for good, as after a worker's stall or a move | 34% | 22% |
| Of those, at the six generators that broke a limit on waits or had a failure | 80% | 85% |
| At the other 29 generators | 0.33% | 0.20% |
| At the median generator | 0.05% | 0.07% |

Those 29 had no failure, one refusal in each step, and waits within the limits. That is a selection after the fact, and no sustained rate.

So the batch is not what is short of slack. A shorter one would gain at most 50 ms and add packets, which are what is scarce. A longer one, of 140 ms, saved a tenth of them.

### What stands in the way

**Weights did their part:** the long steps refused 0.02% and next to none, against 0.7 to 2.1%. **But what a starved machine passes on must leave through its own starved tunnel.** There it waited, and timed out. For those clients that is worse than a refusal.

- **Our wrong guess made it worse.** To save packets, a generator passed chats to only six routers. Those that were stuck sent 53 to 100 MB/s in all, and a whole share is 150. The one whose router we stopped used all 34, lost 1.7 cores, sent 152 MB/s and had no failure, with waits of 0.39 and 2.0 s.
  We think that a busy tunnel gives each pair of machines about 10 MB/s. But that machine also had no router to run, and we did not rule out a router's window of 1 MiB for each connection. Generators now use all routers. **That has not run at full size.**
- **A generator shares a machine with what it routes around,** as no real balancer does. But machines of their own are no sure cure. A chat between machines costs the sender's tunnel 1.0 ms, where we had guessed 0.65, and about 10 packets each way. That would add a third to routers' tunnels, which are nearly full.
- **The balancer sees only weights and silence.** A path that is slow, but still answers, keeps its share. A bound on the requests that await each router's response would mend that.
- **Packets are the limit: 57 a chat, against 15.** At about 28,000 a second each way, a sound machine spent 1.5 to 2.6 cores outside our processes. By arithmetic, over half are batches of tokens and their acknowledgements, since each of 84,000 links has only two streams. Fewer, larger routers would cure that. So would a link for each pair of machines.

### The small run, and keeping cores awake

Four routers and 300 workers ran a quick build on quiet hosts, with one step for each row. Nothing was refused, failed or wrong.

| Cores that never halt, at 6,000 chats a second for 15 s | Stolen from a workers' machine | Its sleeper at p99 | Round trip at p99 | Token's age at p99 |
|---|--:|--:|--:|--:|
| All eight, as before. This was the fleet's first step | 0.58 cores | 10 ms | 129 ms | 212 ms |
| All eight, with a spinner that yields | 0.59 | 10 | 23 | 163 |
| Seven | 0.31 | 0 | 15 | 106 |
| **None** | 0.10 | 0 | 6 | 102 |

A machine that uses every core is stopped for up to 10 ms at a time, as if it had passed a quota. So **part of the earlier runs' stolen time and ages was our own doing.** `--keep-awake` now leaves one core alone, and still lost at full size. It may pay only on hosts as busy as the first run's.

At 4,500 a second we also killed one of the four routers. No stream failed, and the limits on waits held again after 3 s. The run before had refused two resumed streams, and we found three places that could. Both a router's lines for its CPU and its door ranked one as a turn, which an overload may shed. And a congested router turned it away unread.
Such a stream now waits until its deadline. Only the client vouches for a resumption, so it still ranks within its tenant's share.

## 0.3.0: sustained, on the second run

These runs used the static, profile-guided build, `--sticky-conversations`, and generators beside the routers that spoke HTTP/2 with affinity by conversation. All machines had 8 cores, and eight held the 16 stores. Fast tiers were full, and no cores were kept awake.

| Run | The question, which we wrote down first | Routers, workers' machines | Left out, for time lost in the survey | Weights | Core-hours |
|---|---|---|---|---|--:|
| A, of 5850f79a | Do fewer packets, and passing load on to all routers, let the last run's fleet sustain the rate? | 35, 41 | 1 of 85, at 14% | Followed | 198 |
| B, of 49c7edb9 with the change of 9741befd | With the preference for own workers mended, more machines and no weights, is it sustained, and which higher rate is? | 44, 44 | 2 of 98, at 21 and 44% | Ignored | 284 |

One machine cannot answer these, since it has no tunnels and cannot carry a tenth of the rate. All 59 million answers were checked, and none was wrong. Each step is here, in the order in which it ran.

| Run and step | Refused (0.1%) | Failed (0) | Extra wait p90 (0.5 s), p99 (3 s) | Token's age p99 (0.25 s) | Routers', workers' cores | Cores withheld | Packets a chat | Largest router, GB |
|---|--:|--:|---|--:|---|--:|--:|--:|
| A: 40,000 for 180 s | **0.49%** | **18,422** | 0.24, **9.6** | 0.23 | 68, 82 | 54 | 52 | 4.1 |
| A: with faults, 36 s | 0 | 0 | 0.19, 0.65 | 0.18 | 68, 89 | 53 | 49 | 4.2 |
| A: 180 s | 0.056% | **3,045** | 0.24, 2.1 | 0.18 | 69, 84 | 53 | 55 | 4.6 |
| A: 180 s | **0.27%** | **27,526** | 0.19, **5.9** | 0.17 | 67, 82 | 43 | 50 | 4.8 |
| B: 40,000 for 180 s, **sustained** | 0.054% | 0 | 0.20, 1.0 | 0.13 | 63, 75 | 89 | 41 | 3.4 |
| B: again, **sustained** | 0 | 0 | 0.12, 0.56 | 0.12 | 61, 71 | 92 | 36 | 3.7 |
| B: again, **sustained** | 0.055% | 0 | 0.16, 0.75 | 0.15 | 63, 73 | 115 | 36 | 4.3 |
| B: with faults, 36 s | 0.014% | 0 | 0.20, 0.96 | 0.19 | 66, 86 | 102 | 40 | 4.1 |
| B: 50,000 for 60 s, **sustained** | 1 request | 0 | 0.28, 1.9 | 0.18 | 76, 98 | 106 | 41 | 4.6 |
| B: 60,000 for 60 s | **0.58%** | 0 | 0.46, **3.2** | 0.22 | 89, 115 | 105 | 42 | 5.0 |
| B: 70,000 for 60 s | **7.8%** | 0 | **3.8**, **refused** | **0.35** | 106, 129 | 104 | 48 | 5.4 |

**The faults** came together, 12 s in: 8% of the workers froze, and a router and a store were killed. No stream failed in either run, but clients resent 4,990 and 3,985 broken requests. In A the limits held again after **1 s.**
So they did in B, but 18 to 21 s after the faults one router, whose host withheld 2.9 cores, refused 208 requests. By the rule that every later second must hold, B's recovery took **22 s,** against a target of 5.

After B's step at 60,000, two workers each lacked credit at one router. At 70,000 the slowest answered request waited **19.5 s** for its first token, though no generator was over 0.31 s late. We did not trace either.

### Why A missed

All but three of its failures were clients that gave up after 20 s of silence. Two to six routers refused in each long step.

- **The preference hardly worked.** We had expected 35 to 40 packets a chat, and got 52. On one workers' machine each worker had streams on about 20 routers' links, from which we infer that two fifths were not at their own router's workers. [The price of a copy](own-workers.md#on-a-network-that-queues) had outweighed the bonus.
- **Following weights did harm here.** A router asks for less once it is twice as late as the others, long before it would refuse. One lost only 0.8 cores and had 2.5 idle, yet its generator passed on a fifth of its chats. Their bodies jammed the tunnel that the router's own links use, and 7,210 timed out.
  Spreading them over all routers did not cure that, so our guess of a limit for each pair of machines was wrong or not the whole cause. This is a fault of putting the balancer on the router's machine. [Behind a real one](passing-load.md) weights help.

**B changed three things at once,** so it does not show what each gains alone. Packets for each chat depend little on the other two, so we credit their fall to the preference. The end of the timeouts we credit to ignoring weights, and the few refusals to nine more routers. B's hosts withheld about twice as much as A's.

### Phases of B

| Phase | Half had finished | 90% | All | The limit, counted as above | Why the last were last |
|---|--:|--:|--:|--:|---|
| Start | 6.6 s | 12.2 s | 12.8 s | About 1 s | Routers waited for the last nodes |
| Warm-up, at 3.5 times the speed | 116 s | 142 s | 179 s | 81 s | Generators were still making 34 million requests. The last one's host withheld 2.8 cores |
| 40,000 for 180 s, three times | 186 s | 186 s | 186 to 187 s | 186 s | No tail |
| 50,000 for 60 s | 67.6 s | 68.8 s | 70.0 s | 66 s | Not traced. Three workers' machines were starved, with round trips of 1.4 to 2.4 s |

### One request in B's first step, in milliseconds

| Stage | Median | p99 | Slowest 1% | The limit for the median |
|---|--:|--:|--:|--:|
| Reading and tokenising | 0.24 | 23 | 153 | 0.2 |
| In line at the router | 0.02 | 0.14 | 68 | 0 |
| Choosing a worker | 8.7 | 67 | 37 | 2 |
| At the worker, until the first token | 40 | 1,662 | 2,100 | 16 |
| The answer | 3,983 | 4,048 | 3,989 | 3,980 |
| **First token, at the client** | **56** | 1,894 | | **18** |
| A token's age | 52 | 129 | | 50 |

Cold prompts are 0.7% of all, and their pace holds them for up to 2 s, so they should be most of the slowest. The median round trip was 4 ms, where A had 18.

### Machines in that step, in cores of the mean machine

| Machines of | Computing | Kernel and network | On disk | Stolen | Idle | Nodes on a core | Queued | Pressure | Packets in, a second |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| routers | 1.5 | 1.6 | 0 | 0.7 | 4.1 | 1.4 | 0.6 | 18% | 13,400 |
| workers | 1.2 | 1.8 | 0 | 1.1 | 4.0 | 1.7 | 2.2 | 23% | 16,900 |
| stores | 0.7 | 2.2 | 0 | 1.3 | 3.7 | 1.1 | 1.2 | 25% | 39,100 |

A chat cost routers 1.6 ms against a limit of 0.55, workers 1.9 against 0.7, and generators 0.6. All else, mostly the tunnels, took 3.0 ms. Of the routers' 63 cores, clients' threads took 45.

### What bounds it now

- **The rate: routers whose hosts take their cores.** Every refusal at 40,000 came from one or two routers, whose hosts withheld 1.1 to 2.9 cores on average. Two steps used over half of the allowance for refusals, so a worse host would break it. At 60,000, 98% of the refusals were for routers' own CPU, while the mean router's machine had three idle cores.
- **Routers' 62 cores, against an aim of 48.** Each further chat between 40,000 and 60,000 cost 1.3 ms. So 48 cores need cheaper reading and writing of clients' requests, and not fewer routers alone.
- **Copies cost memory and compute.** A chat copied 1,500 to 2,000 tokens from peers, against 460 to 870 in A. Computed tokens rose from 1.03 to 1.07 times the never seen over the three long steps, and to 1.11 in the next two. A's stayed at 1.02. We think that the copies evict more than these small stores keep, but did not check. No run was long enough to show where that settles.
- **Stores' machines have the most packets,** since 7 to 8 a chat reach only eight machines. Gathering a worker's writes is the next thing to try.

### The released binary

**The question.** Does the binary that `scripts/release` packs do the same on new machines, with new requests? It has later fixes, one of which changes how every router proves its links to workers.

Run C is that binary, of 2a5729a4, with B's layout and flags. It left out 2 of 98 machines, at 6 and 8%, and took 242 core-hours. All 28.2 million answers were checked, and none was wrong.

| Step | Refused (0.1%) | Failed (0) | Extra wait p90 (0.5 s), p99 (3 s) | Token's age p99 (0.25 s) | Routers', workers' cores | Cores withheld | Packets a chat | Largest router, GB |
|---|--:|--:|---|--:|---|--:|--:|--:|
| 40,000 for 180 s, **sustained** | 0 | 0 | 0.20, 1.0 | 0.12 | 68, 84 | 77 | 43 | 3.2 |
| Again, **sustained** | 0 | 0 | 0.12, 0.57 | 0.11 | 65, 80 | 75 | 38 | 3.7 |
| Again, **sustained** | 0 | 0 | 0.10, 0.45 | 0.11 | 63, 77 | 74 | 37 | 3.9 |
| 60 s with the faults, **sustained** | 0 | 0 | 0.15, 0.62 | 0.13 | 66, 85 | 73 | 40 | 4.0 |
| 50,000 for 60 s | **0.16%** | 0 | 0.21, 1.5 | 0.16 | 77, 98 | 77 | 38 | 4.5 |

**No second after the faults broke a limit on waits or refusals.** The worst had 0.45 s at p90, and 2.5 s at p99. Streams on the frozen workers paused for up to 6.3 s while they moved, and clients resent 3,973 broken requests.
The other steps are judged whole. Five of the first step's first nine seconds passed 0.5 s at p90, and its slowest first token took 9.2 s. Three workers' machines were starved in it, with round trips of over 4 s at p99.
At 50,000 one router refused for want of CPU, though its host withheld only 0.85 cores on average. So that rate held once in two tries.

| Phase | Half had finished | 90% | All | The limit | Why the last were last |
|---|--:|--:|--:|--:|---|
| Start | 7.4 s | 12.2 s | 12.4 s | About 1 s | Routers waited for the last nodes |
| Warm-up | 101 s | 138 s | 177 s | 81 s | One machine came 30 s after the rest, and its router later refused at 50,000. Its speed in the survey was the median's |
| 40,000 for 180 s, three times | 186 s | 186 to 187 s | 187 to 188 s | 186 s | No tail |

| First step, ms | Reading | In line | Choosing | At the worker | The answer | First token, at the client |
|---|--:|--:|--:|--:|--:|--:|
| Median | 0.26 | 0.02 | 10 | 44 | 3,983 | 60 |
| Slowest 1% | 6.6 | 3.0 | 25 | 2,335 | 4,015 | 1,988 at p99 |

| First step, cores of the mean machine | Computing | Kernel and network | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Routers' | 1.6 | 1.7 | 0 | 0.6 | 4.0 |
| Workers' | 1.4 | 1.9 | 0 | 0.9 | 3.9 |
| Stores' | 0.7 | 2.2 | 0 | 1.7 | 3.3 |

A chat had 28,000 tokens in its worker's memory, copied 1,500 to 2,000 from a peer, read 120 to 160 from a store, and computed 460. The worst tenant's first token took 2.6 to 2.7 s at p99, and 3.6 s with the faults.
Computed tokens **fell** here, from 1.03 to 1.01 times the never seen over the long steps. So our guess that copies caused B's rise is doubtful, and its starved hosts are as likely a cause.
