# Three regions of 1,600 workers

**The questions that need many machines.** One machine holds three regions of a few dozen workers, with no distance between them. It cannot show:

- whether one region of 1,600 workers sustains 2,667 streamed agents' requests a second, with 128,000 conversations, most of them in the stores;
- whether three such regions, 75 to 150 ms apart, keep 95% of three times one region's rate;
- whether they keep the limits while every node is replaced, and when a region is lost.

**The plan.** Start with one region: six machines of 8 cores for a router and a generator each, and twelve for the workers, each with a store. Add the other two regions only once that holds.

**The answer is no, on these machines.** No step was sustained. No checked answer was wrong. The runs took about 870 core-hours, of which perhaps a quarter went on machines that stood idle between steps.

## One region

These are steps of 60 s at 2,667 a second, at 41f27eb5.

| Step | Refused | Extra wait p90, p99 | Computed over never seen | Routers' cores |
|---|--:|---|--:|--:|
| 1. Six routers, no link-time optimisation, the usual warm-up | About 3%, at two routers | 0.6 s, 5.0 s at the others | 2.5 | 25.9 |
| 2. Eight routers, a divided index, a slower warm-up | 4.8%, all at one router whose host withheld half of its CPU | 1.0 s, 2.4 s at the others | 2.3 | 24.9 |
| 3 to 5 | Void | | | |
| 6. That host replaced, a whole index, `--request-mib 20000` | None | 0.52 s, 1.4 s | 1.8 | 18.5 |

Step 6 followed a restart of every node and an untimed step. Not every fast tier was full, and we cut off its longest 4% of answers to save time. It changed several things at once, so it does not say which helped.

**Steps 3 to 5 replayed step 2's requests,** by a mistake in our script. They gave 0.49 s with a whole index and 0.58 s with a divided one, and we believed them for ten minutes. A median extra wait below zero should have told us.

**The warm-up left holes.** At 50 times their speed the workers ran out of CPU and dropped a quarter of their spills, so returning conversations were computed again. At three times they dropped 0.1%, and took about as long. `load` now does that for `long-agents`. Other workloads may suffer in the same way.

**Half of the requests' memory was a cliff.** Past it a router gives freed memory back at once. With 3,500 long streams it took 220,000 page faults a second, against 3,000 with a larger budget. The cliff is now at two thirds. We did not time that change, since later runs kept the larger budget.

**A router that starts while workers are being replaced is slow to be ready,** 23 s against 1.5, probably because it waits for a lull in joins. `load` sent it requests meanwhile, which got 503s. It now checks `/health` first, as a load balancer would.

**The limit on waits is close to the physics.** We estimate that a fifth of these turns bring about 70,000 tokens back from the store. That takes 0.45 s through perfect relays and 0.9 s without, so p90 depends on nearly every read finding idle relays.

## Three regions

These are of 47aabbf5, with a whole index. The figures are for regions A, B and C.

| Machines in a region | Offered to each | Refused | Streams that ended in errors |
|---|--:|---|---|
| 8 for routers, 14 for workers | 2,667 for 90 s | About 67%, 23%, 58% | Over 400, 634, 420 |
| The same fleet afterwards | 1,800 for 60 s | 68%, 60%, 53% | 339, 303, 300 |
| 10 and 24, freshly started | 2,667 for 90 s | 13.9%, 1.5%, 0 | 0, 163, 0 |

Before the first row, one of B's machines died and was replaced with an empty store. An untimed, unchecked step of 3,000 a second had already tipped A and C over. One of A's generators missed its start.
For the last row we timed 110 machines, made the fastest routers, and dropped the slowest eight. Their hosts still withheld 15 to 24% of the workers' CPU, and up to 69% on one machine.

**A shortage of CPU feeds itself.** In the first two rows a router saw only half to two thirds of its workers as live. It closed the silent ones' links, and sent their conversations elsewhere, which doubled or tripled store reads and compute.
Relinking brought 10,000 snapshots and about nine times the usual batches of events. The workers then used 50 cores for under half of the answers that 30 had given. It ended within 20 s of the load's end, and began again at two thirds of the load.
We did not find which of those loops matters most, and have no test that repeats it. Nor did we rule out a regression between the two builds, or a cost of the added distance. Real engines' hosts do not pay for blocks with CPU as stand-ins do, so part of this may be the stand-ins' alone.

**One starved machine slows all.** In the last row, 17 to 30% of the tokens came straight from the stores, and relays carried about half as many as in step 6, or fewer. Every long read touches every store, and each workers' machine had one, so we think that the slowest machine sets the pace. Stores on machines of their own would test that.
B's errors said that the answering cell was out of reach. Routers there had forwarded 2,474 requests and refused 333 for want of workers, probably at one that had lost sight of its own.

**A region lost.** At 1,600 a second each, we killed every node of A after 70 s, and its clients turned to the others. Their refusals fell from 63% to 19% in five minutes, and had not ended. Most of the streams that they tried to resume were refused. Waits were already past the limits before the fault.
That is from eight of A's ten generators. **We lost the records of B and C,** by giving the machines back before seeing that the files had been too large to fetch. So we do not know whether their conversations kept their limits, or whether their answers were right in this step.

**Replacing every node under load was not run** at this size. Step 5 replaced all 1,622 nodes of one region, and each came back, but the load had ended after a minute.

## What to try next

1. Repeat the collapse on one machine, with a few hundred workers held to too few cores, and make it a test.
2. Do not move warm conversations off silent workers when many fall silent together. Shed new work instead.
3. Admit a lost region's conversations whole and a few at a time, so that no compute goes to one that is then refused.

## At small size, with real distance

`bench/run regions` now runs the whole story on one machine, and [its page](../docs/benchmarks/cells.md#three-regions) has the figures. **The target is still missed.** Distance cost nothing in calm, and replacing every node refused none of 4,010 requests.

- **The loss is the worst part.** The survivors get half as many conversations again, all of them in the stores, and the open streams come in the same second. The first run had 15 failed requests. The second had 10, with the rule that no resumed stream is shed. Their errors were not kept.
- **Copies were often missing in the second run.** The displaced turns computed 11.7 times their never-seen tokens in the first 30 s, against 3.8 in the first run, whose loss came three minutes later. A copy is ordered once for each turn, so I suspect that the hurried warm-up's were lost. That was not traced.
- **My first run was void.** `--store-blocks` is for all stores together, so they held less than the conversations, and even calm turns computed five times their new tokens.

[Finding overloads sooner](finding-overloads.md) moves a loss's cost from the survivors to the displaced. This is one run of each, with no copies and no distance:

| | Survivors refused | Their worst 30 s, at p90 | Displaced turns refused, where an ideal fleet refuses 18.2% |
|---|--:|--:|--:|
| Before | 4 | 1.7 s | 21.6% |
| After | 0 | 1.1 s | 25.2% |
