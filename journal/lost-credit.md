# What a router does when it has lost its credit

**The problem.** On 72 machines, a cold wave made routers lose nearly all credit. They then computed 6.7 times what was new, and refused 78%.
On one machine with 2,400 workers and 24 routers, a stall of all links for 4 s moved nearly all 6,000 open streams, and the fleet [never recovered](fleet-links.md#the-stall-which-we-did-not-cure).

Figures are single runs of `bench/run links --timeline`, without link-time optimisation. "Scaled" is 300 workers and eight routers on four cores of a busy machine, where counts can be trusted and times hardly.
"Full size" is 2,400 and 24 on a quiet machine of 32 cores. No answer was wrong in any run.

## The trace

A fleet of 100 workers on idle cores recovers in a second. What was missing is not size but a shortage of CPU: the scaled fleet at 150 chats a second fills 85% of its cores, and collapses like the large one.
This is the mean of two routers in a2ddcd25. The links stall from 0 to 4 s.

| Second | Nodes credited, of 304 | Streams moved for silence | Answers | Thousand tokens read from stores |
|--:|--:|--:|--:|--:|
| 2 | 304 | 0 | 0 | 0 |
| 3 | 0 | 8 | 0 | 0 |
| 4 | 0 | 10 | 0 | 0 |
| 6 | 94 | 31 | 26 | 0 |
| 9 | 172 | 1 | 10 | 16 |
| 12 | 12 | 0 | 0 | 103 |
| 16 | 45 | 0 | 19 | 169 |
| 20 | 107 | 0 | 4 | 269 |
| 25 | 46 | 0 | 15 | 61 |

We had thought that leases return piecemeal, and that the first workers to answer get everything. That is only the spark. **The credit never comes back,** long after the moves have ended:

1. Streams move from 2 s on, to workers whose leases have half a second left, and again when the first links return.
2. Those copies fill the machine. The thread that reads reports falls 2 s behind, so every echo is too old to give a lease.
3. With no credit, every turn looks cold. It goes to whichever worker has a lease just then, and reads its whole prompt from a store or computes it.
4. That costs several times a hit, and keeps the machine full.

Each step takes a lack of news for news. A lapsed lease says that the router may not credit a worker. It does not say that the worker has died, or has lost the conversation.

## The options

| Option | Verdict |
|---|---|
| Route nothing until leases are back (`hold`, 92b1fba3) | Built earlier. It stops hits too, lengthens the ten seconds, and waits in vain when a quarter of the workers have really died |
| Send a turn to the worker that last had it, without a lease | Not built. That is credit after five seconds. It also would not slow a cold wave, which is what took the credit away |
| Hold while a share of the leases is missing | Not built. It cannot tell a stall from the loss of a zone, and must guess how long to wait |
| **Hold only misses, and only while the missing workers probably live** | Chosen |

What tells a stall from a loss is the *other* workers. After a loss, the survivors have never been silent. In a stall nobody answers, and afterwards all who answer have just been silent themselves: each is a proven false alarm.
So `Sight` counts the nodes that are steady and those that have come back within 2 s. A router is *shaken* when the second kind is a third of the first or more, which includes having none of either.
A node that answers and has no credit is alive for certain, and needs no such evidence.

Three rules follow, in routing's state machine:

- **A shaken router moves no job for silence,** and suspects no worker. Suspicion lasted 6 s, so it used to turn conversations away from their workers after the stall.
- **A miss waits while the lookup could overlook many holders.** A hit goes at once. A router that answers for another says whether its own index is partial, and a partition that nobody answers for is partial too.
- **Guesses are rationed.** With 3 s to spare a request takes what it can see, or a router that stays partial would serve no new prompt. But if all did that, a lasting shortage would only put the scattering off by 6 s.

No deadline moves, and no lease.

## Each rule by itself

In the simulator (`lapses.rs`), 100 workers have 200 chats a second. Copies take no CPU there, so it shows the scattering and not the collapse. With no fault a request copies 395 tokens.

| Attempts left, and tokens copied for a request | Neither | Streams stay | Misses wait | Both |
|---|--:|--:|--:|--:|
| Links return after 2.2 to 3 s | 657, 449 | 0, 1,404 | 657, 418 | 0, 393 |
| After 4 to 5 s | 612, 504 | 87, 2,292 | 612, 504 | 85, 574 |
| Every report is 2.25 s late | 137, 4,634 | 137, 4,634 | 6, 394 | 6, 394 |
| 8% of the workers freeze | 66, 412 | the same | the same | the same |
| 40% freeze | 434, 708 | the same | the same | the same |

**The first rule alone makes copies worse.** New requests used to yield to the moved streams, which kept them back by accident until the leases had returned.
The 85 attempts are requests with no token yet, which a router that hears nobody still refuses, so that their clients can go to another.

| Scaled | a2ddcd25 | The first two rules |
|---|--:|--:|
| A stall at 150 a second: within the limits after | Not in 21 s | 5 s |
| Refused, of 4,800 | 982 | 469, all while no worker answered |
| Moves for silence | 665 | 164 |
| Tokens copied for a request | 7,663 | 502 |
| Computed over never seen | 2.26 | 1.05 |
| A cold wave at 220 a second: refused, of 4,358 | 927 | 0 |
| Tokens copied for a request | 4,971 | 758 |

In that wave the newer build never lost its credit, so the gain may be that of a warm-up which had scattered less. At 330 a second it does lose it, and the ration shows:

| A cold wave at 330 a second, which four cores cannot serve | Every request may guess | Rationed |
|---|--:|--:|
| Refused, of 6,561 | 582 | 451 |
| Tokens copied for a request | 4,974 | 1,268 |
| Computed over never seen | 1.51 | 1.24 |

We also tried putting the waiting misses in the door's line, where an overload would shed them. No run showed a difference, so they stay outside it.

## The price

While a router stays partial, a new prompt waits up to 6 s for nothing, and past the ration it is refused although workers have room. A stream whose worker really dies during a stall moves 2 s after the others are back, and after 6.3 s of silence at the latest.
The same holds for every prompt of a partition whose routers take over 1.2 s to answer.

A fleet of eight nodes or fewer behaves as before, since no lookup can overlook many there. The first version forgot that for unanswered partitions: with one worker and slow links between routers, a first token took 6.6 s, which `test_slow_links_between_routers_cost_a_request_one_wait` found.

## The warm-up

A closed loop of cold prompts fills the machine by design. We logged why each long job went where it did, with 300 workers on four cores.

| Million tokens | 2 routers | 16 | 16, with workers at `nice` 10 |
|---|--:|--:|--:|
| Seconds | 31 | 73 to 113 | 81 |
| Placed to be computed | 20 | 58 to 65 | 64 |
| Of those, with no sight of the fleet | 0 | 26 to 29 | 0 |
| In races and moves | 0 | about 1 | 12 |
| Placed to be copied from peers | 5 | 11 to 14 | 26 |

There are two storms, and the first hides the second.

**Routers lose their credit,** as above. A starved router also finds every relayed echo old, and asks all workers directly, which makes its own work and theirs several times dearer. No worker was relayed until the load had ended.
At full size, routers credited 120 to 1,100 nodes of 2,404 from the 18th second on, and the warm-up gave up after 127 s.

**With its credit kept, each router learnt too slowly that the fleet was starved.** The price of a copy went by the last 256 requests of that router alone. It stood at 0.02 to 0.4 s for the first 25 s, where the workers' pace called for about 5 s.
Each router also had 5% of the whole fleet's time for races, so 24 had 120%. Copies are now priced by the median busy worker, which every router knows within a report, and the budget is divided by the routers. That deletes `starvation.rs`.

The relay's part of the cure is that a router keeps its relays while many workers are late. With all of these, the warm-up of 16 routers on four cores still took 100 s in one run, and credit still came and went.
That fleet's routers take half of its cores at a light load, so it is a harsher case than the full size. We did not time the two changes to prices apart.

**What failed.** Workers at `nice` 10 keep the routers' credit, and gained no time in two runs. The ration of guesses did nothing for the warm-up either, since a closed loop that is stuck asks for fewer guesses than it allows.

## At full size

This is one run of 69940460, which also has the work on relays, links and seats. So the gains are not these rules' alone. The first column is the relay's trial, from [fleet-links.md](fleet-links.md).

| | Target | Before | Now |
|---|---|--:|--:|
| Warm-up, s | That of four routers, 25 to 32 | 75, 112 | 50 |
| A stall at 1,500 a second: within the limits after, s | 10 | Not in 19 | 10 |
| Refused, of about 48,000 | | 10,870 | 4,472, all for `no_worker` |
| Attempts left for silence | | 5,385 | 316 |
| Tokens copied for a request | | 14,024 | 240 |
| Computed over never seen | | 2.42 | 1.06 |
| A fifth turn cold at 1,900 a second: refused or failed | Under 10%, and none | | 0 |
| 8% of the workers freeze at 1,900 a second: within the limits after, s | 5 | | 0, with none refused or failed |
| The stalest credit of a frozen worker, s | 5 | | 1.8 |
| All routers restart at 1,500 a second: ready after, s | 10 | 11.3 | **34, and never within the limits** |

The wave filled 28 cores, and the same rate with frozen workers 20, which is 63% where the target says 70%.

**The stall meets its target with no slack.** The machine was full from 3 to 9 s after the links had returned, and credit stood between 1,500 and 2,400. It serves the waiting requests then, and workers report directly until their relays pass again.
**The warm-up is halved and not cured.** Routers still credited only 1,400 to 2,000 nodes through most of it.

**A restart of all routers under load is worse than in the trial.** It refused 21,540 of 48,000 requests, and computed 1.5 times what was new. So little was scattered, but the routers took 34 s to be ready. We did not trace that.
A worker is handed to a relay only once it is credited, so all 57,600 pairs probably report directly while the snapshots are taken. The scaled fleet was ready in 5.6 s and within the limits in 13.

## Ten thousand workers

No machine of ours could run 10,000 workers as processes. Each allows 20,000 open files, and a router needs two for each node. So we ran the state machines of streams, relays and leases at that size, with 48 routers that each have an index:

    cargo test -p quillpath-index -- --ignored --nocapture ten_thousand

| On a virtual clock, where a message takes up to 50 ms | |
|---|--:|
| Every router credits every worker after | 17 s |
| Messages on idle workers' links | 26,651 a second, where probing each pair would take 1.28 million |
| The stalest credit, with a twelfth of the workers frozen, a twelfth cut off from one router, and a router frozen | 2.45 s |

The start's time is that of 32 snapshots at once, at one round trip each. This run has no handshakes, no CPU and no requests, so it says nothing of what 960,000 connections cost to open.
