# Why 24 routers sank a fleet, and how to link it

**The problem.** The target load needs one or two dozen routers. With 2,400 workers and 24 routers on 32 cores, c50942ea does not start. Every worker has two links to every router, and sends each its echoes, loads and events.

**This is the record of the trials.** [relays.md](relays.md) says what was built from them, and where it differs. The two designs are kept in the history with none of their changes applied: the direct one ends at 2b6c672a, and the relay, which builds on it, at 64d7238a. The commits e52f335d and 92b1fba3 are the relay on the wire with cluster ids. `TRIAL_WITHOUT` lists the changes to switch off. We chose the relay.

Figures are single runs of `bench/run links`, without link-time optimisation. "Full size" is 2,400 light workers on a fresh 32-core AMD EPYC virtual machine. Those machines differed by up to a half in speed.
"Scaled" is 300 workers on four cores of a busy Xeon, where only counts can be trusted. No answer was wrong in any run.

## The causes

We expected handshakes to be the load, since nodes opened ten times the connections that they need. They were a symptom. We then counted messages by kind.

**1. The ledger's gossip starts the collapse.** Each router lists itself and each store, and tells every node of each change. Every node then passes that change to every router, even the one that it came from. That grows with the nodes times the *square* of the routers.

| Messages in a scaled start | c50942ea, which failed after 40 s | Paced, with 15 s of idling |
|---|--:|--:|
| Ledger, to nodes | 952,000 | 40,000 |
| Its confirmations | 935,000 | 34,000 |
| Ledger, back to routers | 909,000 | under 10,000 |
| Nodes' lists of routers | 70,000 | 11,000 |
| Connections opened, of which nodes need 14,600 | 83,000 | 21,700 |

The profile was flat, and did not show this. Its one peak was 9% for the random generator's seeding, once in each process.

**2. Timeouts keep it going.** Each takes slowness for death, and the new link repeats the handshakes, the ledger and a snapshot.

| Limit | Log lines in 30 s, scaled |
|---|--:|
| A listener gives a handshake 3 s | 3,741 |
| A broken pipe or a reset while dialling. A full listener drops those that have not greeted in 80 ms | 3,233 |
| A node gives up a silent router, after 7.5 to 12 s | 2,433 |
| A dialler gives a handshake 3 s, or a welcome 10 s | 460 |

After 6 s of silence a node also tries a new connection every second, to each silent router.

**3. A stall resets idle links.** The first keep-alive leaves after 10 s, which is also `TCP_USER_TIMEOUT`. Linux counts that limit from the last packet, so one lost keep-alive ends the link 2 s later, and a job link takes its stream link with it.
With 200 workers and four routers at a low rate, a stall of 4 s cost 128 snapshots. With only this cause left in, it cost 132, and without it none.

**4. More routers switch batching off.** A router asks for tokens in batches once *it* has 256 streams. At 1,500 chats a second, 24 routers have 250 each. Workers then sent 209,000 updates a second, against 65,000 to four routers, and the machine was full.
We found this only after the relay had been built, and had not cured the load.

**5. Every pair keeps a lease.** That is 76,800 probes a second and 279,000 packets, and three quarters of the idle cost.

**6. An idle router walks over all nodes** several times in each 50 ms, and once more for each node that joins. It also talks to each other router on four links, and meets it anew every 2 s on two more.

## The arithmetic

These are thousands of writes a second between nodes, worked out and not measured. A write is up to two packets, and costs about 14 µs, or several times that if it wakes a process.
At 40,000 requests a second, a worker has 67 or 16 streams. It ticks 11 times a second, writes at each tick to every router that has one of those, and reports four or three times a second.

| | 2,400 × 24: connections | Idle | Full | 10,000 × 48: connections | Idle | Full |
|---|--:|--:|--:|--:|--:|--:|
| Today | 115,200 | 154 | 950 | 960,000 | 1,280 | 3,600 |
| Of which job links | 57,600 | 0 | 640 | 480,000 | 0 | 1,550 |
| Only leases chained | 115,200 | 12 | 880 | 960,000 | 49 | 3,000 |
| Three routers hear each node | 64,800 | 25 | 700 | 510,000 | 103 | 1,780 |
| **One relay, and a silent link to each router** | 57,600 | 12 | 680 | 480,000 | 49 | 1,690 |
| The same, with job links only while in use | 56,000 | 12 | 700 | 146,000 | 49 | 1,900 |
| Today's, with one link for eight engines | 14,400 | 19 | 160 | 120,000 | 160 | 920 |
| Jobs go through the relay too | 3,000 | 12 | 180 | 12,300 | 49 | 620 |
| Floor: a lease, an order and one write a tick | 2,400 | 6 | 70 | 10,000 | 27 | 160 |

The rows with a relay count one link for a pair. The trial still has two.

A worker must wake 1.3 times a second while idle, and at full load 29 or 16 times, for its ticks and orders. Today's probes add up to 32 or 64 more if routers' clocks disagree. A relay's add none, whatever the clocks say.

- **Job links are two thirds of the writes at full load,** and relaying reports does not touch them. But routers' writes to HTTP/1.1 clients are 1.8 million a second, three times as many.
- **Relaying jobs** would save about 0.2 ms of a chat's 3.6. A busy or frozen router would then hold up every other router's tokens, so we did not build it. It is the next step if 10,000 workers need one.
- **Links on demand** save nothing at 2,400, where a pair has a job 94% of the time. At 10,000 they would need 29,000 handshakes a second, each before a first token, and routers would need a route to bridges.
- **One link for a bridge's engines** gains most, and combines with a relay. It cannot help stand-ins, each of which is a process.

Others also put a tier in between. Dynamo's [event plane](https://docs.nvidia.com/dynamo/design-docs/event-plane) names a NATS server as its choice for large deployments, and direct ZeroMQ for ease. etcd's [proxy](https://etcd.io/docs/current/op-guide/grpc_proxy) merges watches and leases' keep-alives, and a client uses one endpoint until it fails. We want no further service, so routers are that tier.

## The two designs

**Direct** keeps today's links, and removes causes 1 to 4 and part of 6.

| Switch | Change |
|---|---|
| `hearsay` | A node waits 3 to 6 s, and passes on only what that router has not told it meanwhile. Few nodes vouch for a router that is listed already |
| `telling` | A router tells nodes of changes at most once in 0.1 s for each other router, unless a command waits. Routers meet less often |
| `turns` | A node dials one router at a time, and the next when that one has admitted it, or after 0.5 s |
| `patience` | A direct link's limits are 60 s, and the kernel keeps a connection until its greeting has come |
| `keepalive` | Keep-alives begin after 40 s, and may be lost for 20 |
| `batching` | A router counts its streams times the routers |
| `chores`, `phases` | No walks over all nodes while nothing changes, and probes in 15 groups in place of 375 |

**Relay** adds this. Each worker picks one router by rendezvous hashing. That router probes it with all routers' newest clock readings, and the worker answers in one write: its load once, and each router's batches and echo. The relay sends each router what it has gathered every 25 ms.
A pair's own link stays open and silent. It carries jobs, the ledger, repairs and snapshots, and its closing still shows a crash at once.

## At full size

| Start, with 24 routers | Ready after, s | Connections opened |
|---|--:|--:|
| c50942ea | Not in 50 | 1,072,000 |
| With cluster ids, and every switch off | Not in 35 | 816,000 |
| Only `hearsay` and `telling` | 17.4 | 135,000 |
| Only `patience` | 17.2 | 144,000 |
| Only `patience` and `turns` | 17.5 | 144,000 |
| Direct | 19.5 | 135,000 |
| Relay, eight starts on three machines | 15.6 to 26.6 | 135,000 to 137,000 |

So either cure is enough for a start, and `turns` added nothing to it. We did not try it alone, nor leave it out of a restart.

The next table is from one machine, where c50942ea's run and the relay's longer one lost time to the host. The load is 1,500 chats a second, and none was refused outside a fault.

| | Target | c50942ea, 4 routers | Relay, 4 routers | Direct, 24 | Relay, 24 |
|---|---|--:|--:|--:|--:|
| Idle: routers' cores | 2.5 in all | 0.78 | 0.24 | 4.34 | 2.29, 2.57 |
| Workers' | | 1.24 | 0.54 | 4.04 | 0.75, 0.84 |
| Thousand packets a second | | 43 | 11 | 254 | 42, 44 |
| Workers' wake-ups, thousand a second | | 15 | 7 | 32 | 10 |
| Load: routers' cores | 1.3 times four routers', in all | 5.3 | 4.4 | 12.8 | 11.5, 12.6 |
| Workers' | | 6.7 | 4.9 | 12.0 | 6.9, 7.3 |
| Thousand packets a second | | 366 | 286 | 795 | 398, 397 |
| Tokens copied for a request | | 491 | 179 | 1,017 | 1,083, 1,136 |
| Warm-up, s | | 44 | 25 | 88 | 75, 112 |
| One router restarts: ready after, s | 3 | | | 3.9 | 3.9 |
| All restart: ready, and within the limits | 10 | | | 10.2, not in 23 | 11.3, 14 |
| All links stall for 4 s: within the limits | 10 | | | Not in 19 | Not in 19 |

With the relay, a router that froze for 4 s cost no refusal and 338 replays. A cold wave at 2,250 chats a second, which filled 78% of the cores before it, cost no refusal and no failure, and an extra wait of 3.9 s at p99. The direct design ran neither.

**The start and the wave meet their targets. Idling, the load, both restarts and the stall do not.** We chose the relay because only it makes a worker's cost nearly independent of the routers. The direct design's workers alone pass the target for idling.
The relay's price is up to 25 ms on every report, a second path, and a worse stall.

| One change by itself | Without | With |
|---|--:|--:|
| The relay: idle cores | 8.4 | 3.1, 3.5 |
| The relay: cores under load | 25.3 | 18.9, 20.6 |
| `chores` and `phases`: idle cores, direct | 9.2 | 8.4 |
| `batching`, on different machines: workers' cores with the relay | 13.6 to 16.0 | 6.9 to 7.3 |
| `batching`: refused by the direct design | 25% | 0 |

### What the trials left

- **Routers' talk among themselves,** with their timers, is now half of the idle cost: 1.6 cores on their main and client threads, against 0.7 for reports. At 300 workers it was 1.4, on slower cores, so it is not the walks over nodes.
- **Under load a router of 24 is woken more for each token.** Routers wake 130,000 times a second against 34,000, and their client threads take 6.7 cores against 3.8. Their main threads take 2.1 against 0.1, probably for the reports of traffic, which are 2.2 KB to each peer five times a second.
- **A closed-loop warm-up takes three times as long with 24 routers,** and leaves six times the copies. We suspect the storm of [large-fleets.md](large-fleets.md), and did not trace it.
- **A stall scatters conversations,** in both designs, as below.

### The stall, which we did not cure

After the stall nearly all 6,000 open streams count as silent, and move. Later requests then copy or compute their prompts, which fills the machine. Our reading is that leases return piecemeal, so the first workers to answer get everything.
We tried two things, on the branch with cluster ids. With `hold`, a router that finds a quarter of its nodes late routes nothing until all but a twentieth are back, for 7 s at most, and does not count that time as any worker's silence. With `stay`, a worker keeps a silent relay for 6 s.

| Of 47,935 requests | Refused | Streams moved | Computed over never seen | Tokens copied for a request | Replays |
|---|--:|--:|--:|--:|--:|
| Direct | 4,661 | 5,824 | 1.63 | 7,977 | 0 |
| Relay | 10,870 | 5,385 | 2.42 | 14,024 | 7,592 |
| And `stay` | 15,063 | 5,722 | 4.44 | 12,447 | 2,777 |
| And `hold` | 7,637 | 1,590 | 2.45 | 10,019 | 3,031 |

None was within the limits by the end of its step, and no stream failed. `hold` spared most streams, and yet conversations scattered. It waits for echoes, and not for credit or for peers' credit, which may be why.
`stay` alone made things worse in its one run. The limit on going back to direct links may also slow the return of leases, since the direct design did best. With 100 workers and 12 routers both designs recovered in a second, so a small test does not show this.

## The five seconds

The proof in [leases.md](leases.md) uses two facts. The node publishes its pending events after a reading has reached it, and before it echoes that reading with its sequence number. And the router credits it only until 2.5 s after *its own* reading, and only while that number is applied.
A relay changes neither. It passes readings, numbers and echoes on as they are, and reads no clock for them. So the lease is dated by its question however many hops there are, and a relay is only a path that may delay, lose or reorder. The stream's simulation already covers such paths.
The sum for engines and peers' answers stays at 4.9 s.

| The relay is | Credit | Recovery |
|---|---|---|
| Killed | No new echo comes, so it ends within 2.5 s of the last reading | Its workers see their link close, and pick the next. Lost batches show as a gap, and are replayed on the pair's own link |
| Frozen | The same. What it sends on waking has old readings, which give no credit | A router probes directly once its newest echo is 1.3 s old, which is in time to keep the lease. The worker picks another relay after 1.35 s, or 6 s with `stay` |
| Cut off from one router | The same, for that router | That router hears those workers directly, until the relay's echoes are in time again |
| Sound, but its worker is frozen | A relay cannot echo for a node | As today |

A router takes at most an eighth of the fleet back to direct links in each 0.75 s, or a stall of all links would bring back today's cost when it can least be paid.

We did not let the relay answer for its nodes, as in "all of mine were alive at my time t". That saves about 30 bytes for each router in a report and no write. It needs a lease of its own in the sum, and state in the relay that a restart loses.

The fault checks ran unchanged on the relay's branch. `--quick --routers 4 --load 0.5` held every promise through 58 faults, and its stalest credit was 2.44 s old, against 2.47 s for c50942ea.
`--quick --only router --routers 9 --load 0.4`, with the index divided, held through 17, with 2.31 s. The first also held with `--skew`, and on the wire with cluster ids, with 2.42 and 2.40 s. Any router may be a relay in these, and none has a fault aimed at relays alone.

## The trial's messages

A worker chose its relay, and told it so with `Relay(bool)`. Every router subscribed to every other, and sent it a `Reading` four times a second. `Probes`, `Bundle`, `Parcels` and `Hush` were much as they are now.
A worker that went back to its own link repeated its last eight batches. Bridges and stores stayed direct, and nothing ran with 10,000 workers, with real engines or on many machines.
