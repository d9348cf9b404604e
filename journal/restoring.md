# Bringing a context back in time

## The problem

On recorded agent traffic, 674b11b held about 120 sessions a worker with lanes and links 80% idle. A mean
context takes 1.3 s from the store, so p90 failed as soon as a tenth of the turns missed.

The bound is the receiving link. In 0.5 s it takes 37,000 tokens from the store or 75,000 from peers, and
the lane computes 7,500 more. Each never-seen token buys time for ten more, if it is computed meanwhile.

## The design

A read is a table of chunks, each asked of the store or of a relay and accepted in any order. Blocks that
arrive ahead of the cache's prefix are staged, and count against fast memory.

- **The lane goes on from the held prefix, and the link loads from the far end,** as in Cake. They meet wherever
  that happens to be. A split point fixed in advance would go wrong whenever another job took the lane.
- **The new tail is computed meanwhile,** once the last stored block is here and the store has said that it has
  nothing later. A real model gets that overlap by loading layer by layer.
- **A read goes forwards instead** if another job or a peer waits for only its opening, or if a store is silent.
- **Help is decided afresh at every step,** from the time left: read directly, add the lane and relays,
  or give up and take only idle links. A relayed token costs the fleet's inbound links 1.5 times a direct
  one. Always relaying would fill them, and always computing would make a short read on an idle fleet report recomputed tokens.
- **Relays are pulled,** three chunks at a time. A worker relays for one read, and declines as soon as it has better work. A fixed range for
  each relay was the alternative. It was not built, because a relay's own turn can arrive at any moment.
  Reading everything directly as well and using whichever came first was simplest, but doubles the bytes.
- **Every fetch has a window,** and timeouts follow the measured delay. Before, a merely slow source made a
  job ask the next for everything while the first copy was still in flight, which fed congestion collapse.

Relayed tokens are reported as `peer`, which is the pace that they paid on the receiver's link. Alone
on an idle worker, 71,680 tokens take 0.96 s directly, 0.80 s with the lane and under 0.5 s with relays.

## The first design cheated

At 4998ff3 the link read forwards, and the lane worked backwards through the last sixth, each chunk from the one
fetched block before it. The stand-in's hash chain allows that. Attention does not, so the figures promised something that no
real fleet could have. Now the type that names the lane's work has no case for a middle part. The torture test
also watches every slice, and fails unless the job held the whole prefix or the store had failed to give every later block. With the
worker's own check taken out, it failed in three runs of three.

I expected the honest rule to cost sessions, and it cost none. The lane gives the same tokens at either end, and can now begin
before the link has brought anything. The price is at the router, which sends the tokens of the whole stored range and not of a sixth.
At 30 µs to tokenise a thousand that is 2 ms for a mean context, and the order is about twice as large.

One case did get worse. With notice at 250 sessions, late turns went from 5.1% to 6.1%, because a turn that caught up with its notice
turned the read forwards and lost the tail's overlap. Now only a job that parts earlier does that, and 5.3% are late.

## What each part gives

These are the shares of late turns in the simulator, as means over four seeds for agents and three for the others.
Means differ by about 0.1 points by chance on agents, and by a point on `working-set`.

| | Agents, 180 sessions | `working-set`, 165/s | `returning`, 73/s |
|---|--:|--:|--:|
| 4998ff3 | 8.9% | 7.2% | 6.0% |
| Onwards from the prefix | 8.8% | 5.4% | 5.5% |
| That without the lane's help | 9.8% | 50% | 66% |
| Without relays | 19.1% | 5.3% | 5.5% |
| Without either | 20.3% | 46% | 40% |
| Without the tail's overlap | 16.1% | | |
| Without help for a read that is in time but shares the link | 8.9% | 7.0% | 6.2% |

Both stay, since they pay on different traffic. Agents miss seldom and by much, so they need the relays' speed. A working set fills the
links, where relays add nothing and the lanes add a fifth. The lane's cost is 30% more computed tokens on agents, and
four times the never-seen tokens on `working-set` near its limit, all on lanes that were idle.

## Reads ran out of relays

A list of the turns that could have been in time and were not showed that about half had been declined by all eight of their relays. Naming 16 had
once shown no gain, so I had not suspected it. But a relay declined only after it had read three chunks, and naming more would
have tripled the stores' traffic under load. A relay now asks its link's queue first and serves one read at a time, which is also less code.

| Step, on agents at 180 sessions | Late |
|---|--:|
| With the rules of the next section removed | 9.0% |
| The same eight relays, tried four times over | 8.8% |
| All of 23 neighbours, who decline at once | 8.8% |
| One direct read beside the relays, not two | 8.6% |
| In place of that, a long copy leaves its peer out and takes everything through relays | 8.7%, not kept for so little |

One direct read also won with 2 ms of latency each way, by 8.9% to 9.1%. Relays in any order were as often late, but p99 rose from 1.4 to 1.6 s, so
they are still sorted by their backlog.

## Rules that were removed

Each changed agents' late turns by 0.2 points at most. All of them are at 4998ff3.

| Rule | Note |
|---|---|
| The router offered the lane only past 0.3 s, and relays past 0.45 s | The worker decides anyway. Steady traffic's bytes did not change |
| Relays were chosen by their pressing copies, and left out past 3 s of backlog | A field of the load report went with it |
| A relay waited behind a copy of under 40 ms | |
| The lane was tried alone before relays, and counted at 80% | |
| A job with relays kept a smaller direct window | |
| A read that would be 1.9 s late became urgent again | See below |

Without the last, `working-set`'s p99 went from 2.4 to 2.8 s, near its limit of 3. The scheduler's ageing should have done that
job, but it took the lane's help for the job's own compute and so began late. With that mended, and a smaller handicap for late reads, p99 is 2.6 s.

Two things could not go. Treating late reads like the others makes 10.2% late. Pricing copies without the measured delay took
the mean recovery from a 10 s dip in the workers' links from 5.4 to 7.6 s over eight seeds. That is weak evidence, since
4998ff3 takes 6.0 s and the final code 6.8, but the risk is a collapse. After a dip at the stores they take 9.1 and 7.4 s.

## Tried earlier at 185 sessions, with no gain

Runs differ by about 0.25 points by chance. The reference had 10.8% late. These were single runs, which is why they missed
the two gains above.

| Change | Late |
|---|--:|
| A copy with no time to spare goes before shorter ones | 11.0% |
| One direct read beside the relays, not two | 10.9% |
| Four relays of twelve named, not three of eight | 11.0% |
| Sixteen named, however busy | 10.9% |

## What the designs gave on real processes

These are 24 workers on the recorded conversations, with [the benchmark's method](../docs/benchmarks/agents.md#method). 4998ff3 held 184 sessions a worker, which is 1.5 to 1.6 times
as many as 674b11b, and about 1.55 times with answers paced at 50 tokens/s. 674b11b's late turns on three seeds were:

| Answers | Sessions | Late turns, in bold where the run was sustained |
|---|--:|---|
| At once | 115 | **9.5%**, **9.8%**, **9.2%** |
| | 123 | **9.7%**, 10.5%, 11.3% |
| 50 tokens/s | 112 | **8.4%**, **8.5%**, 10.3% |
| | 120 | 10.5%, **10.0%**, no result |

With each version near its limit, the largest contexts waited no longer than before. Those of 32K to 64K tokens waited longer at p90, since they are evicted sooner.

| | 674b11b, 115 sessions | 4998ff3, 184 sessions |
|---|--:|--:|
| Requests/s, and share of the ceiling | 21 to 22, 20% | 34 to 35, 33% |
| First token at p50 | 59 to 61 ms | 84 to 87 ms |
| First token at p99, which is mostly cold prompts' compute | 4.4 to 5.6 s | 5.6 to 6.1 s |
| The worst tenant's p99 | 7.7 to 10.3 s | 7.8 to 9.2 s |
| Extra wait at p99 | 1.9 s | 1.6 to 1.7 s |
| Mean tokens from fast memory, peers and relays, the store, and compute | 84,500 / 1,300 / 9,000 / 3,400 | 73,400 / 13,400 / 6,300 / 4,700 |

| Extra wait in seconds, by prompt size | 674b11b, p90 | p99 | 4998ff3, p90 | p99 |
|---|--:|--:|--:|--:|
| Up to 32K tokens | 0.12 to 0.18 | 0.38 to 0.44 | 0.17 to 0.18 | 0.37 to 0.65 |
| 64K | 0.17 to 0.24 | 0.72 to 0.76 | 0.40 | 0.45 to 0.54 |
| 96K | 0.22 to 0.46 | 1.14 to 1.18 | 0.44 | 0.94 to 1.00 |
| 128K | 0.64 to 1.11 | 1.58 to 1.61 | 0.63 to 0.68 | 1.52 to 1.67 |
| 160K | 1.64 to 1.68 | 2.02 to 2.03 | 0.94 to 1.00 | 1.98 to 2.08 |
| 256K | 0.82 to 1.84 | 3.25 to 3.28 | 1.33 to 1.63 | 2.35 to 2.47 |

One search on each working set gave 140/s against 162/s on `working-set`, and 65/s against 71/s on `returning`: gains of 1.16 and 1.09. At its higher rate, `working-set`'s extra wait at p99 was 2.4 s, against 0.8 s.

Keeping to a real model's order then cost nothing. Each of three new seeds ran once with each design, in turn, alone on an 8-core virtual machine.

| 184 sessions a worker | 4998ff3 | Onwards from the prefix |
|---|--:|--:|
| Runs sustained | 3 | 3 |
| Requests/s, and share of the ceiling | 34, 34% | 34, 34% |
| First token at p50 | 78 to 80 ms | 77 to 80 ms |
| Extra wait at p90 | 470 to 489 ms | 470 to 480 ms |
| Extra wait at p99 | 1.54 to 1.63 s | 1.37 s |
| The worst tenant's p99 | 8.1 to 9.5 s | 7.7 to 9.3 s |
| Mean tokens from fast memory, peers and relays, the store, and compute | 74,200 / 13,500 / 5,700 / 4,700 | 74,100 / 15,000 / 4,300 / 4,700 |

The simulator agreed, on five new seeds. Its cells give the mean share of late turns, and the runs that were sustained.

| Traffic | 4998ff3 | Onwards from the prefix |
|---|--:|--:|
| Agents, 192 sessions a worker | 10.1%, 2 | 9.9%, 3 |
| Agents, 200 sessions | 10.8%, none | 10.6%, none |
| `working-set` at 165/s | 7.4%, 4 | 6.8%, 5 |
| `returning` at 77/s | 8.6%, 5 | 7.8%, 5 |

The extra wait at p99 is 1.6 s against 1.8 s at 192 sessions, and 2.65 s against 2.4 s on `working-set`.

## Why not twice the sessions

At 185 sessions, about 7 points of the 10 are turns that lack more than the link can carry in time. Most
return after minutes, and keeping the heads of all such contexts would take more than the whole memory. About 1
point is within a tenth of the bound, 1.3 are collisions on a link, and 0.7 are cold prompts that short jobs
overtake. A calculation with one pooled memory and no collisions needs 70 to 90% of the links to keep 235
sessions at 7.5% late, before those 3 points. Notice removes the bound, and then the links fill near 265.
