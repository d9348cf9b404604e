# Relays and trunks

**The problem.** With 2,400 workers and 24 routers, a lease for every pair costs 76,800 probes a second, and routers' talk among themselves costs as much as all reports.
[fleet-links.md](fleet-links.md) measured that, and chose to pass each worker's reports through one router. This is how that trial became the product.

Figures are single runs of `bench/run links`, without link-time optimisation. "Full size" is 2,400 light workers on a 32-core AMD EPYC virtual machine. "Scaled" is 240 or 300 workers on four cores of a busy one. No answer was wrong in any run.

## Who chooses the relay

| The choice is made by | What it needs | Why not |
|---|---|---|
| The worker, as in the trial | A timer and a list of silent routers in each worker | Only a router can see that a relay does not reach *it*. So both ends kept a state, and they could disagree |
| The relay, from the routers that it hears | No message to subscribe | Two relays that cannot hear each other both claim a worker. And a router cannot tell a worker that their own link is dead |
| Nobody: every report goes both ways while in doubt | No `Hush` | It doubles the bytes just after a stall, and a relayed echo can overtake a snapshot |
| **Each router, for itself** | A list of changes with its reading | |

All routers rank relays alike, so as a rule a worker has one. If they differ it has two, which costs a write. The worker has no timer for any of this: it answers on the path that last asked.
A router has one rule, in `index/stream/paths.rs`: probe directly unless a relayed echo is recent. A small fleet has no relays, so the same rule probes it directly. A router dials itself too, which removed every special case for being one's own relay.

One path for everything, with repairs and snapshots through the relay too, would be simpler still. But two routers that cannot reach each other would then lose workers that both can reach.

## The trial's holes

| Hole | Now |
|---|---|
| A change of path caused replays, 338 for one frozen router | The worker repeats its batches since the last echo but one. The simulation finds no replay when a relay is killed, frozen or cut off |
| A worker did not time a new relay that was frozen | The routers choose, and they time every trunk |
| It did not time a frozen router | A router's new reading, through the relay, stands for a message on its own link. Without one, that link's usual timers run |
| A frozen relay hid new blocks for 1.3 s, against a promise of 1 s | A relay is given up after three silent beats, 0.75 s at most |
| Bridges were direct | They are relayed. One with jobs for a router still asks for a receipt on its own link every 1.5 s |
| Stores were direct | They still are. Sixteen stores cost what 16 workers did, and 24 copies of a store's batches would hold up a hundred workers' echoes |
| A worker that is cut from one router kept its credit there | See below |

### A worker that is cut from one router

A relayed echo proves what the worker holds, and not that this router can reach it. The promise covers both.

| The pair's own link is proved by | Cost at full size | Outcome |
|---|---|---|
| An answer to each order or ping | None | I built this first. An idle pair stays credited for ever, and its first request loses 2 s. That breaks the promise |
| A ping every 3.5 s | 16,000 round trips a second between processes, about 0.8 cores by the trial's figures | Only behind a proxy, where nothing else works |
| **TCP's keep-alive every 3 s, and the age of the last packet from `TCP_INFO`** | 37,000 packets a second, which wake no process | A lease ends 4.75 s after that packet |

The last replaced the first, so orders carry no bookkeeping. If the kernel tells nothing, the deadline passes and the router probes directly. Those keep-alives are now half of an idle fleet's packets.

### A cut in one direction

The age of the last packet was the wrong proof. An independent test (by a model) lost only the router's packets, and credit lasted up to 12 s.
Every 10 s about 60 workers tell each router which routers they reach. That message renewed the proof, though it shows nothing of the other direction.

| What counts as proof | Outcome |
|---|---|
| An acknowledgement that is newer than the last data | Not built. As we understand Linux, a worker's repeats of its last packet move `tcpi_last_ack_recv` and not `tcpi_last_data_recv`, so they would pass for answers |
| **An acknowledgement since `tcpi_data_segs_in` last moved, or the router's last write once all is acknowledged** | That count includes repeats. The second proof serves a relay's own links, which always carry data |

The router reads the count at its first tick after any message, so that the next keep-alive's answer counts. A worker that speaks unasked on a silent link now costs one direct probe.

| Packets a second, by `bench/run links` on two cores of a busy machine | Before | After |
|---|--:|--:|
| 60 workers and 12 routers, idle | 4,958, 4,940 | 5,054, 5,013 |
| The same, at 37 chats a second | 15,304 | 15,474, 15,562 |
| 300 workers and 6 routers, idle | 3,864, 3,864 | 3,893, 3,884 |

Another loaded run of the old code was lost to a full disk. The idle cost follows those 60 workers times the routers, and not the pairs. So we expect about 300 packets a second more with 2,400 workers and 35 routers, but did not measure that, or any bridges.

## A wrong guess: falling back needs no limit

The trial let an eighth of the fleet go direct in each 0.75 s, and recovered from a stall worse than direct links did. So I left the limit out. At full size the closed-loop warm-up then never ended: routers credited 150 to 1,000 of 2,404 nodes for good.
A router that is short of CPU finds every echo late, and goes back to the links that cost most. The trial's limit would only have put that off, since it was a rate.

The limit is now a level. Once two relays' shares of the workers are direct, a router waits 6 s for the others. One or two failed relays are still left at once.

| 240 workers and 16 routers on four cores | Warm-up, s | Nodes credited meanwhile, of 244 | Packets a second |
|---|--:|--:|--:|
| No relay | 77 | 161 | 62,000 |
| No limit | 62, 66 | 145 | 63,000 |
| Always wait 6 s | 52 | 154 | 43,000 |
| **The level** | 52 | 179 | 41,000 |
| Always wait 6 s, and never offer the processor | 42 | 181 | 51,000 |

The last row was a surprise. The thread that reads reports offers its processor to requests, and backs off for thirty times as long as an offer took, but for 1 s at most. On a full machine an offer can take a large part of that second. The most is now 30 s.
The trial's settings are in the commit "Trial: settings for when a router leaves a relay, and for giving way".

## One trunk

Each router had five links to each other, and met it anew every 2 s on two more. Those meetings were 590 handshakes a second. Coverage, traffic and summaries are now *notices*: each replaces the last of its kind, is encoded once, and leaves only if it has changed.
The ledger's fingerprint is one too, and routers meet only when theirs differ, or once in a minute or two.

| Idle, 24 routers | Relay alone | With the trunk |
|---|--:|--:|
| Scaled: routers' cores | 2.74 | 1.18 |
| Their wake-ups a second | 53,000 | 17,000 |
| Full size: routers' cores | 5.59 | 1.99 |
| Of which main and client threads | 3.84 | 0.79 |
| Their wake-ups a second | 48,000 | 15,000 |
| Workers' and stores' cores | 1.06 | 0.74 |
| Connections opened a second | 590 | 46 |

That machine's host withheld about five cores in the first run and three in the second. With four routers, it idled on 0.90 cores in all.

**Limits' calls and lookups did not move to the trunk,** though the plan said so. A request waits for each, and the trunk's thread naps for up to 3 ms at each end and may be behind a snapshot.
The link for lookups is now silent while there are none. The limits' greetings stay on their own link, since they are what shows that link's order and life, but all leave at the same beat.

## The fault checks

`bench/run faults --large` has workers use relays, and adds seven faults that are aimed at the busiest one. The checks are unchanged, and a cut between two routers excuses nothing.

| `--quick --large` with | Faults | Stalest credit | Breaches |
|---|--:|--:|---|
| `--load 0.5`, before the keep-alives | 81 | 2.61 s | Four routers did not credit a store's chunk at one moment. Another prompt's sample shows that store without a chunk just then, and with it 0.3 s later |
| `--load 0.5` | 81 | 2.96 s | None |
| `--bridged --load 0.5`, relays' faults and cuts | 44 | 3.79 s | None |
| `--routers 9 --skew --load 0.4`, the same with limits and a purge | 47 | See right | Seven routers credited a store as it came back, after crediting nothing for the 14 s that it was dead. Its first sample, 0.15 s later, lacked those blocks, and no router credited them from then on |

Stores do not use relays. Both breaches look like a change between two samples, which the checker dates wrongly, but the records cannot prove that.

In the simulation of relays, 250 schedules of stalls, delays, losses, pauses and restarts never see credit 5 s old, and each ends with one relay for each worker. Its other tests fail without the repeated batches, or without the limit on a worker's own link.

## Where the time goes

The floor for an idle fleet is one probe and one answer for each worker in 0.75 s, and one write each way on each trunk in 0.25 s. That is 10,800 writes a second, or about 0.4 cores with their wake-ups.
Each router must also take in every worker's echo and load, 76,800 a second in all. So routers' cost still grows with workers times routers, by about 15 µs for each echo, and only the workers' does not.

## What is left

- A bridge with several engines still has links for each. One for all would divide every figure here by their number.
- **Idling takes 2.7 cores, against a target of 2.5.** The profile is flat. A router's task for each worker still wakes every 0.75 s to see that all is well, and the count of credited workers is still a walk every 50 ms.
- An echo carries the worker's load to every router, even if that has not changed.

## Four routers and 24, with all of this

These are three runs of each, in turn, of 5b6fd2d7 at full size. The load is 1,500 chats a second, and nothing was refused, failed or wrong. The host withheld most in the first run with 24.

| | Four routers | 24 routers | Target |
|---|--:|--:|---|
| Start, s | 8.0, 7.0, 7.0 | 13.2, 12.1, 11.7 | 30, met |
| Idle, all nodes' cores | 0.88, 0.88, 0.90 | 2.60, 2.43, 2.42 | 2.5, met twice |
| Warm-up, s | 26.5, 25.0, 25.4 | 43.9, 37.1, 34.8 | |
| Load, routers' cores | 4.07, 3.89, 4.08 | 10.22, 9.51, 9.27 | |
| Load, workers' cores | 4.83, 4.67, 4.84 | 6.16, 5.95, 5.78 | |
| Load, all nodes' cores | 9.3, 9.0, 9.3 | 16.9, 15.9, 15.5 | 1.3 times four routers', **missed at 1.7** |

The machine's own count of busy cores was lower than the nodes' sum, by two cores with four routers and one with 24. We did not find why. By that count the ratio is 2.0.
