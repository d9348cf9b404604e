# A router's own workers

## The problem

At 40,000 streamed chats a second, [packets between machines bound the fleet](where-the-time-goes.md): 57 a chat, against a floor of 15.
A worker has about 66 streams, spread over 35 routers. Each link that has any sends a packet every 100 ms, and gets an acknowledgement.
If a worker's streams all went to one router, one packet would carry them all.

So a router should prefer a share of the workers. A large fleet already has such shares, since every worker has one router as its [relay](relays.md), by rendezvous hashing.

## Options, in the simulator

These are 210 workers and 35 routers, with `long-answers` at the main job's rate for each worker, which is half of the ceiling. Each ran once for 10 s, with fast tiers that were not filled first, and with equal shares.
A balancer hashes the conversation or the repository, in the warm-up too. A chat has 40 batches, so its packets for them are 80 times the busy links for each stream. The commit 6ef47ba6 has the code.

| Affinity | A bonus for own workers | Streams on them | Packets for batches | Tokens copied | Extra wait p99 | Busiest router, over the mean |
|---|---|--:|--:|--:|--:|--:|
| Conversation | None | 3% | 27 | 96 | 0.15 s | 1.22 |
| Conversation | 0.3 s, but a longer hit always wins | 7% | 27 | 129 | 0.17 s | 1.22 |
| **Conversation** | **0.6 s, which can pay for a copy** | **99%** | **1.6** | **1,037** | **0.25 s** | **1.21** |
| Repository | None | 4% | 16 | 92 | 0.11 s | 1.75 |
| Repository | 0.3 s, but a longer hit always wins | 49% | 13 | 99 | 0.22 s | 1.76 |
| Repository | 0.3 s, which can pay for a copy | 100% | 1.4 | 134 | 0.13 s | 1.75 |

**Our plan was the second row, and it gains nothing.** A router is hardly ever free to choose. Most conversations begin on a repository that another router has placed, and even a cold one has a hit on its tenant's system prompt.
And a link costs the same for one stream as for many, so nearly all must be on own workers before packets fall.

The last row is the cheapest, but one router gets 75% more than its part, and routers' machines are the ones that give way.

So the preference has to outweigh a hit once. A conversation's first turn copies the repository to one of its router's workers, in about 0.2 s, and later turns hit there. The bonus pays for 37,000 tokens, so agents' long contexts stay where they are.

These compare the first and third rows again. The lower rate ran for 60 s with full fast tiers, and the higher for 20 s without.

| Of the ceiling | Bonus | Packets for batches | A worker's streams, p1 to p99 | Copied, read from the store | Extra wait p90, p99 | Cold prompts' p90 | Refused |
|---|---|--:|--:|--:|--:|--:|--:|
| 49% | None | 28 | 28 to 139 | 107, 2 | 0.03, 0.15 s | 0.61 s | 0 |
| 49% | 0.6 s | 1.6 | 44 to 93 | 1,038, 14 | 0.03, 0.26 s | 0.76 s | 0 |
| 82% | None | 19 | 40 to 200 | 321, 15 | 0.06, 0.32 s | 1.09 s | 0 |
| 82% | 0.6 s | 2.8 | 70 to 171 | 1,228, 26 | 0.07, 0.44 s | 1.64 s | 0 |

## With real processes

`bench/run packets` ran 24 routers, 240 workers and two stores on the loopback of 32 quiet cores, with a quick build and 4,000 chats a second. Routers divided the index and relayed reports, as in a large fleet.
Fast tiers were not filled first, and 10 s were timed. The flag is the routers' `--sticky-conversations`. With affinity these are three runs of each, in turn, and without it one. Nothing was refused, failed or wrong.

| For a chat | Affinity, no flag | Affinity and flag | Neither | Flag alone |
|---|--:|--:|--:|--:|
| **Packets between nodes** | **51.6 to 51.7** | **33.2 to 34.0** | 54.8 | 69.9 |
| On routers' links, to workers and each other | 44.6 to 45.4 | 24.6 to 25.0 | 49.2 | 42.2 |
| On stores' links | 5.4 to 5.5 | 6.0 to 6.2 | 5.5 | 7.9 |
| The rest, mostly between peers | 0.6 to 1.6 | 2.6 to 2.9 | 0 | 19.8 |
| Routers' CPU, ms | 2.89 to 3.08 | 2.58 to 2.73 | 3.44 | 3.36 |
| Workers' CPU, ms | 1.91 to 1.94 | 2.04 to 2.11 | 1.96 | 3.57 |
| Dials | 0.012 to 0.013 | 0.070 to 0.078 | 0.012 | 0.51 |
| Tokens copied from peers | 125 to 135 | 878 to 903 | 113 | 5,927 |
| Tokens read from the store | 1 to 2 | 46 to 50 | 1 | 350 |
| Computed over never seen | 1.001 | 1.007 to 1.008 | 1.000 | **1.354** |
| Extra wait at p90, ms | 19 to 22 | 27 to 28 | 20 | 483 |
| Extra wait at p99, ms | 108 to 117 | 242 to 262 | 113 | 956 |
| The busiest worker's jobs | 135 to 175 | 109 to 136 | 128 | 100 |

**A third of the packets go, and a tenth of routers' CPU.** Workers spend 7% more, and the whole machine no less than before: on loopback a packet is cheap. The gain is for networks on which it is not.

**Without affinity it does harm,** since most turns then come to another router and are copied. A router cannot tell a conversation's first turn from one that it has not seen, so the operator has to declare it.

The bonus is only for a new stream of 50 tokens or more, on a stand-in that can take it now. It is dropped in an overload, while the router's window is limited, after a failed attempt, and where a lack of credit would hold the request.
We left out short and resumed streams after these runs, which had none. Otherwise the warm-up's fillers would follow the shares, whose sizes differ by a quarter either way.

`bench/run faults --quick --large` ran twice on three crowded cores, without the flag. It held on the final build. On the one before, one of 12,182 samples of credit lacked a store's chunk,
40 ms after that store had handed blocks to another that was draining. The chunk may have left and come back between two samples of the store, but we did not prove that.
A third run, with the flag, held too. It copied no more than the others, so it says little about the preference.

## On a network that queues

At full size the flag first saved next to nothing: [52 packets a chat](where-the-time-goes.md#why-a-missed), against 57 without it. Neither the simulator nor loopback has queues, and tunnels do.
A copy is charged the network's delay beyond 30 ms once for every 2,048 tokens. A copy of 30,000 tokens already uses 0.48 s of the bonus of 0.6, so a delay of 38 ms cancels the rest. And that delay is a mean over workers' reports, which one starved machine can raise for all.
So the preference gave way just where packets were scarce, which made them scarcer. We inferred this from the code, and a unit test with a delay of 0.1 s then showed it.

| Option | Verdict |
|---|---|
| A larger bonus | Not built. It would also move agents' long contexts, and a longer delay would cancel it too |
| **That charge is waived for own workers** (9741befd) | Chosen. The next run had 36 to 41 packets a chat, and a median round trip of 4 ms in place of 18. It copied two to three times as much |

A router whose window is limited still drops the preference, which is the guard against copies filling a narrow network.

## What is left

- **Routers' links still take 25 packets a chat.** We did not split them further. By arithmetic up to 11 are trunks, whose cost is fixed and would be under 3 at full size.
- **Stores take 5 to 6 packets a chat,** for about 450 new tokens. Gathering a worker's writes is the next thing to try.
- **Dials.** A worker keeps its links to all stores, and to 16 peers. So in a large fleet nearly every copy dials, and above dials follow copies. But the full-size run copied 230 tokens a chat, which in proportion explains only 900 of its 2,600 to 4,000 dials a second. We did not find the rest. At a guess of 12 packets each, all of them are about one packet a chat, so we changed nothing.
- **Tokens through the relay** would need neither affinity nor copies: a worker sends all batches to its relay, whose trunks pass them on. By arithmetic that is under 4 packets a chat. We did not build it, since a slow relay would then delay other routers' streams.

**Not run:** the full profile, whose copies are far larger, and narrow links with the flag.
