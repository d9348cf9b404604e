# What broke on the way to 40,000 requests a second

Routing itself needed no change: seven of eight routers held their share in the first three-minute run.
Every failure was at the front door, where a router and its generator share eight noisy cores.

| Run | What happened | Cause | Change |
|---|---|---|---|
| 1 | One generator fell behind and never finished | It opened 12,000 connections to one address and spent seven cores in the kernel, most likely searching for ports | At most 8,192 connections a router. The wait for one counts against the router |
| 2 | Five routers refused from 0.05% to 7.6% | The refusals tracked stolen CPU, and no worker was full. The likely source is the 3 s limit on waiting for a tokenising thread, which yielded its core between pages. The router was also held to 4 threads | No yield, and all cores. Both changed at once, so neither is proved |
| 3 | Sustained | | |

A fault run in between is void: three generators were given too little time to prepare, so it offered 25,000/s.

**A wrong lead.** Single shards showed 1.06 to 1.08 times the never-seen tokens computed, and I looked for duplicate
work. The simulator would not reproduce it with any delay. A cold prompt that one router refuses is computed for
the next request, on another shard. With no refusals the ratio was 1.00.

**Checking is the slow part of the full profile.** Each of 28 generators recomputes every prefix that it touches, so a
one-minute run took nine minutes to check. Sharding the check by repository would divide that.

## Again, at c4edc3b

Seven routers refused nothing in two runs of three minutes. The eighth refused 1,550 requests in one episode of 5 s, and 10,305 in one of
19 s. Its machine hashed a quarter slower than its neighbour's, and no other router saw anything at those times, so I read it as a starved
host. That is not proved: a router's metrics do not say why it refused. A store's disk slowed to 20 operations a second, which had once
coincided with 446 refusals, left no trace this time.

A router restarted into 5,000 requests a second now answers 503 until it has the index, about 7 s, and then refuses nothing. Its waits stay
above the limits for another 7 s, while it works off what it was holding with an empty memo.

## Again, at 90e7356

Three runs of three minutes on one fleet refused nothing, with extra wait at p99 within 7 ms across routers and runs. The machines were new
ones, so this does not show that the cause of the earlier refusals is gone. Routers now count refusals by cause, so the next episode will say.

## 2,400 workers, after the cure for [congestion](congestion.md)

No step of 018ce7b was sustained, with 20 routers. Each refused about half a second's traffic as it began. At 65,000 a second, freezing 8% of the workers
cost 4 refusals, and at 92,100 the answers fell to 21,000 a second. At 40,000, a build from 40 minutes earlier took 30.0 cores in 14 routers, against 674b11b's 36.3.

| Tried | Result |
|---|---|
| 14 routers at 65,000 and 73,000 a second | The three or four slowest machines fell behind on tokenising, with 8,000 requests open. Routers now refuse before tokenising |
| Huge pages, and tied threads | No difference |
| A memo of 900 MiB | 5.1 GB a router, for 8% more CPU. Not kept |
| 21 routers, 73,000 a second for 180 s | Spoiled: two more generators were preparing on each router's machine for the first 80 s. Answers fell to 46,000 a second, and were back at 65,000 a minute later. They were not checked |
| 20 routers, 65,000 a second, no fault | Void: the warm-up overlapped it, with workers still sped up. It refused 6% |
| A router restarted at 65,000 a second | Void: the script started it before its port was free, so it stayed down for the later steps |

**One loop is left.** At 114% of the ceiling the routers' machines ran out of CPU. The threads that apply events compete
with those that serve requests, so streams fell behind and were set aside, and 17 of 19 routers lost much of their credit.
Computed tokens rose from 460 a request to 1,500, and store reads from 8 to 5,500. The snapshots that restore credit cost
more CPU still. The window bounded the queues, and answers were slowly rising when the step ended. Starving a router on one
machine never showed this, probably because 48 workers' events cost nothing.

That was not the whole of it. Routers that were overloaded alone later kept their credit, and a higher priority for their event threads did not help.
The collapse came when the workers' machines were nearly full too. We could not run that again, but found these ways in which a shortage made more work:

| Loop | Change |
|---|---|
| A router with no credit sent requests to the wrong workers, whose copies are events for every router | It [asks other routers](partitions.md) |
| A snapshot's turn ended after 500 ms, so a router on a full network asked for 256 more each second, and echoes queued behind them | A turn ends only when its snapshot ends or stops |
| A step from idle let every node send 32 reports in quick succession, and a missed request causes two urgent ones | [Both are bounded](stream-cost.md#bursts-and-urgent-reports) |

None of them is shown to be the cause of that collapse.

## 2,400 workers, with one door and a divided index

7a986ac held 73,000 a second for 60 s on 30 workers' machines, with extra wait of 0.48 s at p90. It refused 90 requests in the freeze, and answered 74,000 a second in the overload, with a
median first token of 4.3 s and 7.9 GB in a router. At 40,000 it took 38.3 cores, 14,600 bytes and 35.6 packets. These came before that last series on the same machines, with no link-time optimisation.
Each is a single step of 60 s. Rows marked † are from the routers' counters, and their answers' checks were not collected.

| Build | Offered | Result |
|---|--:|---|
| 74419b3 | 40,000 | Sustained, with 47.4 cores in routers |
| | 73,000 | 4.3% refused, nearly all by 10 of the 24 routers. The fleet answered 48,000 a second for the first 6 s |
| | 65,000, with the three faults | 1.9% refused, nearly all by 5 routers |
| Half of the routers at the fix below | 97,000 | We restarted those 12 routers 11 s into the step, by mistake. Answers fell to 29,000 a second for 10 s, and then ran at 50,000 to 69,000. 27% were refused, 23,794 failed and none was wrong |
| † | 73,000 | Two generators missed the start. Of the remaining 67,000, 0.14% were refused, by routers of both builds |
| † | 97,000 | Void, since 21 generators missed the start |
| 6a5255e † | 55,000, 62,000, 68,000 | Nothing refused |
| † | 97,000 | 67,000 answered a second, falling to 57,000 |

**A router that fell behind stayed behind.** One had been answering 2,700 a second with 3.1 cores. It then answered under 200 a second for 11 s and under 1,000 for 5 more, with up to 4.4 cores.
So refusing cost as much as answering. Its pongs wait in the same run queue as its clients' requests, so its own shortage looked like congestion, and the window shut.
A profile of another such router had the search for workers at its top, for two reasons:

- A limited window turns hand-backs off, and the same flag meant that a request had been handed back twice. So every short job sampled 96 workers instead of 4.
- Each of 3,000 requests in line searched again four times a second, and asked a peer again every second.

6a5255e removes both. **Its gain is not proved.** In the only step that ran both builds side by side with no restart, no router of either fell that far.
Their memory had grown by then, and fresh pages are dear on these machines, which may be why. The last series also had link-time optimisation, which alone may explain it:
routers took 38 cores at 40,000 a second instead of 47. No machine averaged over 7 busy cores of its 8, so one at 6 has less to spare than it seems.

**Wrong guesses.** We suspected the divided index first, but it lost no credit, and computed tokens stayed at 1.01 times the never seen while nothing was refused.
Thousands of retransmissions a second on the slow routers were tail-loss probes, with next to no real loss, and so an effect. After the first series we expected 73,000 to be out of these machines' reach.

**Left open.**

- In the overload, 282,000 attempts reached their deadline at a worker, while the door shed only 32,000 requests. A router held about 1,200 requests of its 8,192.
  We think that the rest queued for the CPU of the slowest workers' machines, which no worker's load shows and the median ping does not see. The freeze's 90 refusals were late in the same way.
- 236,000 were refused as too late to tokenise. A prompt with new text keeps one of a few turns while it yields between steps, so a long run queue makes each turn long.
  Letting it work for a share of the time that it waited [did not help](router-overload.md).
- A request costs a router 0.7 CPU-ms here. The profile is flat, with a third of it in the kernel.

**The warm-up** took 216 s when one generator had to top up the emptiest workers, and its fillers pushed the warmed sessions out to the stores.
Slowing each worker once it was full sent the fillers to the others, and took 62 s. `quillpath load` now does that, and takes 46 s.
It also no longer tops up before the sessions when there are many generators, since those fillers evict the others' sessions. In a smaller trial one generator had taken 218 s, and the others 45.

## Three runs of 180 s

The results are on [the page of results](results/scale.md). Extra wait at p90 fell from 0.48 s to 0.18. We had two more workers' machines, a fifth fewer packets and
[a line for routers that lack CPU](router-overload.md), so we cannot say which did it. The two series also ran on different machines. This build had frame pointers.

**Our own mistakes spoiled two steps.** The first began when the warm-up had been sent but not yet checked. And every generator was still making later steps during the first two, which took a core
beside each router. Making 52 million requests takes from 4 to over 7 minutes, since each generator follows them all. We did not run the faults again.

**What tips a router's machine.** In each spell of refusals the kernel's share went from under 3 cores to over 5, while the router's own fell. Most began with a rise in open requests, and 20,000 to 60,000 page faults a second in the
router alone. These machines give free pages back to their host, so we think that fresh memory for bodies, sockets and the generator is what costs. Once the kernel's share rose for a second with no such faults, so that is not all of it.

**The overload got worse**, from 74,000 answers a second to 60,000, and it was still at 48,000 when it ended. The door's rules, the line and the machines had all changed.

| Refused as | Requests | What we saw |
|---|--:|---|
| `congestion` | 1,146,000 | From 15 s on. Routers answered between 29% and 90% of their share, as their windows shut or did not |
| `tokenising` | 317,000 | Mostly in the first 20 s, on the slowest routers' machines |
| `over_share` | 148,000 | The only kind that a fleet with spare CPU should show |

The workers' machines were at their limit. 65,000 jobs fell silent, 140,000 were handed back, and some routers lacked credit for 17% of the workers. Copies from peers rose from 330 tokens a request to 820.
A refused turn also leaves its tokens to the next, so an answer took 567 computed tokens and not 445, which alone lowers the ceiling to 63,500. The next thing to try is to shed whole sessions, or new ones first.

**Left open.** A starting router reads and holds all that it is sent, 2 GB in 3 s here, and then has that backlog, its snapshots and an empty memo at once. It could keep its client port closed until it is ready.

## The plan for 10,000 and 25,000 workers

This was worked out before routers [divided the index](partitions.md). That takes a router's index and its events down to three over the number of routers.
Sockets, loads and the stores' chunks still grow as below.

Every router follows every worker. At 65,000 requests a second that cost one router 1.16 cores of indexing and 0.33 of
reading, 3.2 GB of index, and 280 bytes for each of the fleet's requests. Its own requests cost 0.5 CPU-ms each. The table
extends those in a straight line, at 27 requests a second for each worker, with about 8 cores of requests in a router and three equal zones.

| Workers | 2,400 | 10,000 | 25,000 |
|---|--:|--:|--:|
| Routers | 6 | 18 | 42 |
| A router's cores for events | 1.5 | 6 | 16 |
| Its index, GB | 3.2 | 13 | 33 |
| Its sockets to workers | 4,800 | 20,000 | 50,000 |
| A worker's sockets to routers, and reports a second | 12, 24 | 36, 72 | 84, 168 |
| All routers' cores for events, and for requests | 9, 33 | 110, 135 | 660, 340 |
| Events between zones, GB/s | 0.07 | 0.9 | 5.3 |

**The mesh ends at about 10,000 workers.** There, events cost nearly as much as requests, the one thread that reads them
is full, and a restarted router loads 13 GB. Beyond it the total grows with the square of the fleet.

Cells cost hits and balance instead. `quillpath-sim --cells` hashes each request's tenant and opening to a cell, with no spill
between cells. These are single runs of 480 workers of 50,000 blocks and 12 routers, at 91% of the ceiling.

| Cells | Sustained | Extra wait p90, p99, s | Refused | Computed over never seen |
|---|---|---|--:|--:|
| 1 | yes | 0.13, 0.83 | 26 | 1.026 |
| 3 | no | 0.40, 3.18 | 90 | 1.054 |
| 12 | no | 3.27, refusals | 39,800 | 1.149 |

These cells are small, and larger ones should even out better. Still, a plain hash gives up the last few percent of the ceiling. So:

- Up to 10,000 workers, keep one mesh with few, large routers. Close the loop above, and read streams on several threads.
- At 25,000, make each zone a mesh of about 8,000 workers. Events and copies then stay in their zone. The gateway hashes as above,
  and needs bounded loads, so that new prefixes go to another cell when theirs is full.

We did not build cells, since no target at 2,400 workers needs them.

## Is the overload worse than it was?

At 120% of the ceiling, 7a986ac answered 74,000 requests a second at full size, and ad1a929 only 60,000 on other machines. To tell the code from the machines, 7a986ac and e95599b ran in turn on one
quiet machine, three times each: 96 workers offered 3,900 requests a second for 40 s, with the whole cluster and its generator held to a few cores. The ceiling is 3,200 to 3,250.

| Cores | Answered, over the 40 s: 7a986ac | Median first token | Answered: e95599b | Median first token |
|--:|--:|--:|--:|--:|
| 13 | 3,213 to 3,264 | 0.2 to 1.3 s | 3,063 to 3,152 | 0.3 to 0.4 s |
| 8 | 3,104 to 3,327 | 2.4 to 9.4 s | 2,756 to 2,954 | 0.8 to 0.9 s |
| 6 | 2,994 to 3,188 | 9.5 to 18 s | 1,844 to 2,127 | 2.2 s or more |
| 5 | 2,855 to 3,125 | 15 to 25 s | 1,431 to 1,621 | Over half were refused |

With CPU to spare, the new code answers 3 to 5% fewer. Without it, the old code answers far more, but long after the step has ended and the ten seconds have passed: its runs took 28 to 46 s longer.
So the old figure was partly a backlog, and the new code refuses that. How much of the gap at full size this explains is not known.
