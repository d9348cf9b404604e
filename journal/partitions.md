# Dividing the index between routers

**The problem.** At 2,400 workers every router held the whole index, applied every event and loaded all of it before it could serve.
That came to 6.4 GB, 0.7 of a core and 18 s. A router that had lost its credit also sent its requests to the wrong workers.

Unless it says otherwise, a figure here is one run on a shared 32-core AMD EPYC VM at a load average of 35 to 150.
So times are poor evidence, and bytes and memory are good. [At full size](#at-2400-workers) it has run only divided.

## Why tuning was not enough

We recorded 24 simulated workers' events at 78% of the ceiling, and replayed 100 copies of them into one index.

| | |
|---|--:|
| Index after 100 s and 150 s, GB | 3.64, 3.81 |
| Resident, GB | 4.10, 4.22 |
| An event, µs | 1.97 |
| Reading ahead each batch's extents and runs | 1.58 |
| And the places of the runs that it will make (140f85f) | 1.44 |

The three ways took turns within one process, and a second run agreed to 1%. An experiment with prefetch instructions and no locks had saved 42%. We kept the 27% that needs no `unsafe`.

Of the memory, 2.4 GB is five bytes a block, and the rest grows as prompts' short tails replace long runs. Fewer bits were worked out and not built.
With 32, one new prompt in 43,000 gets a false block where 100,000 part ways. With fewer only inside runs, an end that is set aside can no longer be given its name.

## The design

- **The partition is that of a prompt's first key.** We began with the tenant, which needed a tag in every worker's events and left bridges out. The first key covers the
  tenant, so it divides at least as finely, and events already carry it. Dividing by the opening fails where all tenants share one key for it, and ours never do.
  It also matters that `quillpath load` fills fast memory as one tenant: three routers would have kept nearly the whole index.
- **Routers agree on nothing.** Each chooses by rendezvous hashing over the peers that it hears, and says what it can answer for. A wrong view costs a copy too many.
- **A change of partitions is ordinary events.** The worker stores what is new and evicts what is dropped, in its numbered stream. So the proof in [leases.md](leases.md)
  is untouched, and no credit is lost meanwhile. Each router's stream therefore has its own numbers, and its own 128 KiB for replay.
- **A question names old chunks by their hashes.** Whole prompts would take 10 KB, more than the events that are saved. The peer remembers chunks, and asks for those it lacks.
- **Promise 4.** The peer's lease is 2.5 s, and its answer is believed for 1.5 s from the question, by the asker's clock. The asker must also hear the node itself.

## Against the whole index in each router

Real requests, 12 routers, 48 workers of 50,000 blocks and 800 requests a second, with both designs running at once. No answer was wrong or refused.

| For a request | Divided | Whole | One hot prefix: divided | Whole |
|---|--:|--:|--:|--:|
| Questions | 0.77 | 0 | 0.006 | 0 |
| Bytes from nodes to routers | 2,170 | 4,420 | 5,220 | 5,360 |
| Bytes of questions and answers | 1,420 | | 60 | |
| More packets | 4.0 | | 1.8 | |
| Indexing, CPU-µs | 193 | 372 | 437 | 427 |
| Request threads, CPU-µs | 1,281 | 1,021 | 999 | 877 |
| Computed over never seen | 1.008 | 1.007 | 1.023 | 1.024 |
| First token p50 and p90, ms | 64, 192 | 51, 186 | 60, 349 | 73, 342 |

A question cost 340 µs here, where every message wakes a thread, and about 160 µs between two routers at 1,500 requests a second each.
Events cost each router about 8 µs for each of the fleet's requests in the replay, and 13 by the last full-size run less the gain above.
**So CPU breaks even at 12 to 20 routers, and the division is not what will reach the target for CPU.** It wins on memory and bytes, and loses a round trip and some packets. We kept it for
fleets of 960 workers and eight routers, where the index passes a gigabyte. One huge tenant with one system prompt is followed by every router, and is as it was.

Streams alone, with 12 routers and the `many-tenants` history (`bench/run streams --only partitions`):

| | 480 workers: divided | Whole | 2,400 workers: divided |
|---|--:|--:|--:|
| All routers' cores | 2.6 | 3.0 | 5.3 |
| MB/s between nodes | 38 | 92 | 179 |
| A router's mean resident GB | 0.41 | 0.80 | 1.41 |

What is left is the cost of reading every worker's load, and the stores' chunks. Those are not divided, since a chunk hash does not say whose it is.
The machine could not carry twelve whole indexes of 2,400 workers.

On 16 machines, with 400 real workers, 9 routers and 7,000 requests a second for 20 s, none of 94,602 questions went unanswered. A router that was killed was ready 1.1 s after its start, and nothing was refused.
With other work starving those routers, 58 of 25,027 went unanswered within the 0.6 s that was then allowed.

## At 2,400 workers

With 24 routers, each kept 20 to 41 partitions, and 88% of requests asked a peer. At 7a986ac none of 28.5 million questions went unanswered, through
three faults and an overload. Earlier builds lost 856 of 3.9 million while ten routers were saturated. No step of that commit set a stream aside.

| At 40,000 requests a second | Whole, 14 routers, an earlier build | Divided, 24 routers |
|---|--:|--:|
| A router's cores for following the fleet | 0.6 | 0.38 |
| All routers' cores | 30.0 | 38.3 |
| A router's resident GB | 6.3 | 3.55 |
| Bytes and packets for a request | 10,900, 19.8 | 14,600, 35.6 |

This is no fair trial, since the routers' number, the machines and the code all differ, and we did not run today's code undivided. It shows that memory
fell as planned and that the bytes did not. Workers still send 10 KB for a request, and their machines send 17 packets. We expect that reports to 24 routers
account for much of that, but did not count them apart.

The largest index grew from 0.83 GB to 1.53 GB over the first 14 million requests, and then stayed there.

## A restart

Two routers and 2,400 streams of the `fleet` history, with stores of 1.9 billion blocks. These are seconds until the restarted one is ready.

| | Runs | Load average |
|---|---|--:|
| It waits for its own index | 10.7, 17.1 | 55 to 70 |
| It asks its peer | 7.8, 6.7 | 60 to 80 |
| And asks for no snapshot until the nodes have joined | 2.4, 1.1, 1.8 | 35 |

An earlier form of the last, in turn with the second at a load average of 150, took 4.9 and 5.3 s against 7.0 and 16.5. The router's own index was whole after 10 to 15 s in the last two rows.

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| With the workers starved, routers held 3 GB each and took 528 MB/s | A peer that was short of credit for 15 s counted as gone, so the others took on its partitions. The shortage made more work | Only a silent peer, or one that credits nobody, is replaced |
| Routers lacked a worker's credit for 2 s after another router's partition had healed | They asked that router, which had most of its workers back | The peer that credits most is asked first |
| One sample in 21,143 lacked credit as a router joined | A router used its own index for a tick after giving a partition up, and could have answered a peer from it | Coverage ends first, and a late question is declined |
| The simulator showed credit 32 s stale | Each link's numbers began at 0, so a report from an earlier link passed for a new one. TCP cannot do that | Numbers go on across links |
| A restarted router was ready after 60 s | It waited for the stores' snapshots, we think | It asks peers about stores too |
| Only 300 nodes a second joined a restarted router | One thread greets nodes and reads snapshots | Snapshots wait until the nodes have joined |

`QUILLPATH_PARTITION_FROM_WORKERS=4 bench/run faults --quick --routers 9 --load 0.5` then held every promise. All 24,013 samples that were owed credit had it, and the stalest credit was 2.4 s old.
An earlier run saw 2.9 s.

## Left open

- A router whose *echoes* are late, from part of the fleet, still places those workers' sessions elsewhere. Peers cannot mend that, since it has no working link to them.
  Refusing would be cheaper for the fleet, but breaks promise 5 when there is room.
- If routers reach the workers and not each other, they have no credit for others' partitions for 15 s, and then load them.
- The simulator has one index for all routers, and asks no questions.

## The rules in detail

- A prompt's first key, which covers its tenant and salt, puts it in one of 256 *partitions*. Three routers index each partition,
  chosen by rendezvous hashing, and workers send each router only the events of its partitions. Every router still hears every worker's load and indexes all stores.
- For a prompt in another partition, a router asks one of those three routers who holds it, which costs one round trip. If no answer has come after 50 ms it also asks the next,
  and once a request has waited 1.2 s in all it is routed without one. It trusts an answer for 1.5 s from the time that it asked. `/explain` asks in the same way.
- Routers tell each other which partitions they can answer for and how many workers they credit. A router that has just started, or that
  credits 2% fewer workers than another, does not rely on its own index and asks about every prompt. It does so from 960 workers on, even with fewer than eight routers.
- If a router is silent for 15 s, others take over its partitions. A router stops indexing a partition only once its new owners have indexed it.
- A partition that gets a quarter of all requests is indexed by every router. So a fleet that serves one tenant with one system prompt gains nothing from the division.
