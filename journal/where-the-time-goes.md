# Where the time goes at full size

The main job is 40,000 streamed chats a second on 2,400 workers. [`bench/run full-size`](../docs/benchmarks/scale.md#running-it) runs it, and measures all that is below.
Chats are `long-answers`: about 30,000 tokens in, and 200 out at 50 a second, from light workers at speed 1. Every answer is checked.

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
