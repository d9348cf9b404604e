# When all routers restart

**The problem.** With 2,400 workers and 24 routers on 32 cores, a restart of all routers at 1,500 chats a second [never recovered](fleet-joining.md#at-full-size). They took over 30 s to be ready.

"Full size" is that fleet in `bench/run links`, on a quiet AMD EPYC virtual machine. "Scaled" is 300 to 360 workers and 12 or 18 routers, on four cores of a machine with a load average of 100 to 600. Neither had link-time optimisation. No answer was wrong.

## The cause

We had guessed that a pair reports directly until it has credit. That was half right: it did until it had its *snapshot*, and snapshots wait for spare time, which the direct reports took.
But a scaled restart had no worker relayed for 6 s, even those with a snapshot. **Routers could not reach each other.** A dial for a trunk or for lookups stood in the same queue as the fleet's 4,800, gave up after 3 s, and went to the back.
Without trunks there are no relays. And a router that knows no peers asks for every partition, which is eight times its share.

A profile of the first 9 s was flat, with 55 to 60% in the workers: 2.6 ms for each pair while linking, nearly all of it waking with cold caches. We had also suspected the routers' empty memos of tokens. They were under 3%.

## What changed

| Step | Change |
|---|---|
| 1 | A router names a worker's relay at its hello, and takes a new relay to pass. The worker moves once a *later* reading comes, which a relay that was left cannot bring. So joining or changing relays costs one probe, and no message is new |
| 1 | Routers dial each other patiently, and snapshots wait up to 12 s for the linking, where it was 4 s |
| 2 | While a fleet links, workers are not told of each store, size and peer that a router meets. Snapshots do not wait for the last few nodes |
| 3 | A starting router dials the routers in its ledger at once, and keeps a share for each that it hears. A worker walks its cache once for all the snapshots that are asked for together |

| Full size, under load | Before | Step 1, two runs | All steps, three runs | Target |
|---|--:|--:|--:|--:|
| The last router is ready after, s | 31.6, 34 | 15.8, 17.1 | 15.1, 12.6, 11.0 | |
| Within the limits after, s | Never | 16, 20 | **15, 13, 11** | 10, missed |
| Refused, of 48,000 | 15,928, 21,540 | 13,188, 13,153 | 14,055, 12,299, 10,082 | |
| Computed over never seen | 1.5 | 1.23, 1.27 | 1.31, 1.19, 1.16 | |

The columns had different machines, and the first is from the earlier entries. About 6,000 more requests died with their routers in each run. The slowest of the last three runs had the most time withheld by its host.
Linking now ends after 8 to 10 s, and snapshots take 2 to 4 s more. A start took 11.7 to 15.5 s, and one router's restart 2.0 s with no refusal. The stall is [below](#the-start-the-load-and-the-stall-again).

| Scaled, one run each | Before | Step 1 | Step 2 | Step 3 |
|---|--:|--:|--:|--:|
| 12 routers under load: ready, and within the limits, s | 7.4, 11 | 5.3, 5 | | |
| 18 routers, idle and empty: ready, s | | 9.7 | 11.2 | 10.2 |
| The same: workers' wake-ups a second | | 8,700 | 9,300 | 7,400 |
| The same: partitions that two routers first took, where 43 is their share | | 92 | 128 | 69 |

Step 2 gained nothing that these runs can show.

## What is left

- Linking is 14 or more wakings of a worker for each pair. A worker that slept between rounds while it linked would share them among its routers. We did not try it, since a worker takes its own lateness for a slow host.
- A restart opens 211,000 connections, of which the fleet needs 115,000. Thousands of requests wait at one router meanwhile, so many of the rest are probably clients' retries.
- A router answers after 10 s even if it is not ready. Those requests scatter, and slow the last snapshots.
- Some routers begin 2 s after the others. We think that they wait for their ledger, whose dials are not patient.

## Relays that freeze together

Leaving a relay used to make its workers direct until the next had passed a reading. Two relays' shares of direct workers are what a router takes for an overload, so it then waited 6 s for the rest.
A change of relay no longer counts as direct. In the simulation, three of nine relays freeze at no cost in credit. During an overload, the wait still holds.

## A relay that is cut from its worker

The fault checks found a new block credited after 1.2 s, against a promise of 1 s. Routers notice such a cut when an echo is 1.25 s old, and the simulation had allowed 1.5 s for it.

| Option | Verdict |
|---|---|
| Routers give up 0.9 s after an echo | Any delay of 0.15 s would send a worker direct at every router |
| The worker goes direct when TCP resends to its relay | Built first. A stall of all links would then send every busy worker direct, past the routers' limit |
| **It only repeats its latest batches on the routers' own links** | A busy relay's kernel still acknowledges, so only real loss does this. A proxy hides the cut |

With it, `bench/run faults --quick --large` held in one run. The breach needs a block just after the cut, so the simulation is the better proof.

## Credit from any state

One worker had [stayed silent for 265 s](bugs/workers_share_an_incarnation.md). Reading every state of parting, paths and repairs gave no cause but the one known, two workers with one incarnation. So that run is still not explained for certain.
A simulation now puts either end of a stream in states that no known fault brings about, and wants exact credit 6 s later. It found one that nothing ended: a router that had once heard too high a sequence number asked for the same replay for ever.

- A replay that brings nothing is followed by a snapshot, and a snapshot replaces all that was heard before.
- A link rests only on echoes that renew its own slot's lease. Otherwise it is probed.

## The cost of more routers

We did not cut it. At full size and 1,500 chats a second, 24 routers use 9.8 cores where four use 4.0.

| Threads of 24 routers, cores | Idle | Load |
|---|--:|--:|
| Clients and job links | 0.17 | 5.74 |
| Streams and trunks | 0.79 | 2.01 |
| Chores, summaries and limits | 0.50 | 1.26 |
| Loads | 0.08 | 0.38 |
| Index | 0.16 | 0.35 |

So all work on the fleet's reports is 2.7 cores, and the target needs 4 fewer. The clients' threads alone use more than four whole routers. Scaled profiles of the streams' thread are half kernel, which we take to be the trunks' 40 writes a second for each pair of routers.
At 40,000 a second on many machines, with step 1, streams, loads and the index took 11 of the routers' 74 cores, and the clients' threads 60.

## The start, the load and the stall again

We ran `bench/run links --rows idle load stall` at full size, three times each on c23b8d98 and 844b8780, in turn on one machine. The 85 commits between them include these changes and [the report rounds](report-rounds.md), so no figure belongs to one change. No answer was wrong.

| Runs in order | c23b8d98 | 844b8780 | Target |
|---|--:|--:|--:|
| Start, s | 15.6, 11.2, 11.8 | 12.2, 11.5, 11.4 | 30 |
| Busy cores during the start | 21.3, 19.9, 20.1 | 16.2, 16.4, 16.2 | |
| Idle, busy cores | 2.8, 2.5, 2.4 | **2.6**, 2.5, 2.5 | 2.5, missed once |
| 1,500 chats a second, busy cores | 16.1, 15.2, 14.5 | 14.1, 14.5, 14.5 | |
| The same: routers' cores | 10.13, 9.42, 9.12 | 8.77, 8.89, 9.05 | |
| The same: their threads for chores, summaries and limits | 1.28, 1.12, 1.08 | 0.67, 0.69, 0.71 | |
| The same: routers' wake-ups, thousands a second | 89, 94, 94 | 83, 81, 82 | |
| The same: requests refused or failed | 0, 0, 0 | 0, 0, 0 | 0 |
| Within the limits after a stall of 4 s, s | 7, 6, 4 | 4, 5, **8** | 10 |
| Busy cores from the stall on | 19.1, 18.0, 16.7 | 16.6, 17.0, **19.6** | |
| Refused in the stall's step, of about 48,000 | 4,480, 4,506, 4,413 | Not kept | |
| Time that the host withheld, CPU-seconds | 22.5, 1.0, 2.1 | 2.8, 2.0, 12.5 | |

A start takes less CPU, and so do the routers' chores. The routers' median under load fell by 6%, which is less than the old runs' spread. The start's length, the idle cost and the recovery did not measurably change.
Each side's slowest recovery had the most time withheld by the host. We kept only the end of each run's output, which lost the new build's refusals in the stall, and both builds' failures in it. We did not run four routers, so the target of 1.3 times their CPU was not checked again.
