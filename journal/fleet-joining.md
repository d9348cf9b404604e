# Joining a fleet, and joining it again

**The problem.** With 2,400 workers and 24 routers on 32 cores, a2ddcd25 does not start. [fleet-links.md](fleet-links.md) found why: the ledger's gossip grows with the nodes times the square of the routers, and every timeout answers slowness with more work.
A run on many machines then showed the second half under load. A few slow hosts lost packets, routers closed 23,000 job links, and that cost 45,000 snapshots and 25,000 dials that timed out.

"Full size" is `bench/run links` with 2,400 light workers and 24 routers, on a fresh 32-core AMD EPYC virtual machine, without link-time optimisation. "Scaled" runs had four cores of a machine with a load average of 200, so only their counts can be trusted.

## At full size

These are of 80483738, which also has the relay and the trunk. The ten starts and the single runs of the other rows had one machine, whose host withheld 3% of the CPU. The load is 1,500 chats a second, after a warm-up at twice the speed. No answer was wrong.

| | Target | The relay's trial | Now |
|---|---|--:|--:|
| Start: ready after, s | 30, ten times of ten | 15.6 to 26.6 | 13.2 to 15.6, ten of ten |
| One router restarts: ready after, s | 3 | 3.9 | 2.6, with no refusal. 1.5 if idle and empty |
| All restart, idle and empty: ready after, s | | | 8.8 |
| All restart under load: the last is ready, and all are within the limits, s | 10 | 11.3, 14 | **31.6, and not within the step** |

With only the patient dials, the keep-alives and the first pacing of the ledger (3554c305), a start took 22.7 s on another machine. We did not measure the other changes one by one at this size.

**The restart of all routers under load misses its target, and is worse than the trial's.** It refused 15,928 of 48,128 requests, beside the 6,080 that died with their routers. This is one router's view. The cores were full throughout.

| After, s | Linked, of 2,404 | Snapshots | Credited | The same, idle and empty |
|--:|--:|--:|--:|---|
| 2.1 | 302 | 73 | 83 | 710, 146, 143 |
| 4.2 | 1,499 | 144 | 108 | 1,928, 149, 71 |
| 6.3 | 2,121 | 144 | 46 | 2,404, 1,713, 1,743 |
| 8.5 | 2,302 | 537 | 546 | All |
| 12.3 | 2,321 | 1,642 | 707 | All |

- **Linking takes 5 to 7 s.** That is about 2.7 ms of CPU for each pair. A worker writes about 14 times for one and a router as often, so at 14 µs a write the floor is 0.4 ms, or 0.7 s in all. The rest is waking, the routers' own start, and probing the pairs that are linked already.
- **After that, credit is what is short.** At 12.3 s the router had 1,642 snapshots and credited 707, so its echoes were over 2.5 s late. Our reading is that a worker is moved to its relay only once it has credit. Until then all 57,600 pairs probe and report directly, which is the cost that the relay exists to remove, and routers that are ready add their load.
- **About 100 workers had not linked after 12 s.** We did not find out why. A patient dial can wait for a minute, so look there first.

The next step is to relay a worker's leases and loads from its hello on, and to ask for its snapshot only afterwards. Recovery would then cost less than steady work, which it does not yet. We had no run left in which to try it.

## The ledger

The plan was for routers to send a digest, and for a node to pull what it lacks from one of them. We did not build the pull. The cost of news is its write and the waking that follows. One listing is about 100 bytes, so a digest that needs its own write costs as much as the news, and the pull then adds two more.
A digest would be free on a probe, but with a relay most pairs have no probes.

| Option | Messages for one router's start | Why, or why not |
|---|---|---|
| Everyone tells everyone, as before | Three for each pair | It grows with the square of the routers |
| Delay all news, as in the trial | Up to two for each pair and pause | It delays purges between routers that have not joined |
| A digest in each echo, and routers pull | None beyond the hello | The least traffic. It needs a version for each node at each router, and a field in every relayed report. Not built |
| Each node tells one router, and each router only its own nodes | Three for each node | A router whose chosen nodes reach no other router would never hear. Not built |
| **Two speeds, and a fingerprint against echoes** | One for each pair and pause, however many routers start in it | Chosen |

News is *routine* if it changes only which disks are listed and who has served a name. Those change whenever nodes come and go, and nothing else does. All other news is *pressing*, and travels as before.

- A router tells workers of routine news at most once in 0.1 s for each other router, and four times less often while nodes are joining. Workers do not confirm it. Stores are few, and are told all at once.
- Each message has the fingerprint of the router's whole ledger. A node with the same one knows that it has nothing to say.
- About 60 nodes pass routine news on after two to three such pauses. The others wait ten times as long, and by then have as a rule seen the fingerprint.
- A node names a router only to those whose list lacks it. About 60 renew the lists every 10 s.

Sixteen routers that list themselves 60 ms apart cost 31 messages for each pair without these rules. A test now allows six.

**What the commands rest on.** A purge must wait for every listed disk, so a listing that is held back could let one succeed too early. Three things prevent that. A router's own listing is in its answer to every hello, so it is never held back. A command makes the router tell all that it has held. And a node tells a router all that it knows *before* it confirms anything, which the old code did only by good timing.

**A wrong guess.** We took listings of disks for the only routine news. A scaled restart still had nine messages for each pair. Each name's sample of witnesses changes as workers join, and again when their leases lapse, so a fleet in trouble made its own news. Holding that back while nodes join, with the 60 witnesses, left four to five. A restart of all routers at full size has three.

## Slowness closes no connection

| Limit | Was | Is |
|---|---|---|
| A node's handshake and welcome | 3 s and 10 s | 60 s at a router's own address. Another address gets 3 s, doubling, since a balancer may have chosen a frozen router. A bridge whose jobs wait keeps 3 s |
| A listener's handshake | 3 s | 60 s, or 3 s while 256 others are in theirs. The kernel holds a connection until its greeting has come |
| An idle link | Reset by one lost keep-alive | 20 s of them may be lost |
| A trial of a new connection, every second | To every silent router | Only if the kernel does not hear that host, or a bridge has jobs at stake |
| A silent peer | Both connections closed | Its links end on the same timers. The connections stay if its host answers |

**Keep-alives.** Linux has one limit for unacknowledged bytes and for keep-alives. The trial raised it to 60 s, so a link in use to a dead host also lasted that long. Asking every 4 s under a limit of 10 s would cost 50,000 to 100,000 packets a second. So a link has the long limit, and its writer sets the short one whenever TCP is resending.

**Keeping only the link.** We first drafted an absent state for a node, in which it would lose its jobs and listing and keep its session. That needs a new way to cancel jobs, and a barrier for a bridge's counts of updates, in code that has taken long to get right.
Instead a connection outlives its link. Each end writes a marker after its last whole frame, and passes over what it reads until the other's marker. Both then begin as after a handshake. Nothing above the link knows the difference, and senders of the old link cannot write to the new one.

Two limits still close a slow link. One is 10 s in which a full socket takes nothing. The other is silence behind a proxy, whose kernel answers in its peer's place.

## A stream outlasts its link

[leases.md](leases.md) had left this out. It needed no message, though the draft had a sequence number in the hello. The router keeps the node's slot and what it has applied, and the node goes on numbering batches for that run of the router. The first echo then shows the gap, and the usual replay fills it.
If the node has forgotten the stream, its numbers skip and no replay fits. If the router has, it asks for a snapshot. So the two ends need not agree on who remembers.

Credit needs an echo on the new link. An older one would be sound by the lease, but might precede a change of partitions.

We first kept a slot for 10 s in every case. A test of killed workers then found their blocks still in the index after 5 s. A node that has hung up is in reach and dials twice a second, so it now gets 3 s.

## One link for a pair: built, and not taken

The trial is ffd3e517, kept in the history with none of its changes applied. Tokens must be read by the threads that serve clients, so there the one link is too.

| | Two links | One |
|---|--:|--:|
| Sockets, with 200 workers and 16 routers | 14,528 | 8,000 |
| All routers restart: connections opened | 10,499 | 6,390 |
| Workers' CPU-seconds, and thousand wake-ups | 11.7, 87 | 8.6, 58 |
| Ready after, s | 5.0 | 4.1 |
| Idle: thousand packets a second | 10.7 | 11.0 |
| Prompts of 100,000 tokens fill a link of 4 Mbit/s: share of the time with credit, three runs | 1.0, 1.0, 1.0 | 0.36, 0.34, 0.34 |
| Requests that got 503 in those runs | 0, 1, 0 | 100, 126, 81 |

The first five rows are single scaled runs. In the last two, a packet filter dropped what the router sent beyond that rate, and in the first two runs of each it spared short packets.

One link saves about a quarter of a restart, which is rare. It costs two thirds of the credit whenever prompts queue, because a probe waits behind all that the kernel has taken, and behind each lost packet of a prompt. That is the collapse which this work is meant to end, so a pair keeps two links.
A smaller send buffer would shorten the first wait and not the second. A second link to the relay alone would keep most of the gain, but a router that falls back from a relay needs its direct lease just when links are full.

## Smaller things

| Found by | What | Now |
|---|---|---|
| A profile of one start | The cryptography library seeds its generator from CPU jitter. That took about 55 ms in each process, or 130 CPU-seconds of a fleet's start | Challenges and ids come from the kernel. TLS still pays it |
| A profile of a restart | With `RUST_BACKTRACE=1`, every refused dial recorded its stack | Errors record none |
| Counting dials | A node dialled each dead router five times in its first 0.6 s, each on its own timer | The pause grows with the number of routers, and one waking serves them all. A scaled restart had 4.0 dials for each connection, and has 2.1 |
| Reading | Each join and departure counted all workers' block secrets, and each tick walked over all nodes twice | Neither does |
| A restart's timeline | A starved router took a pause of 250 ms between joins for their end, and served with a third of the fleet | It also waits, up to 3 s, for each node that it has welcomed |

We left out the trial's `turns`, in which a node dials one router at a time. It had added nothing to a start, and a patient dial already waits in the router's queue.
