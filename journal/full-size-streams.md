# Streamed chats at full size, which are not yet run

**The questions that need many machines.** One machine carries about 6,000 streamed chats a second through 2,400 workers, with fast tiers that are a tenth of the size and not full. It cannot show:

- whether 40,000 a second are sustained with full tiers and 160,000 open streams;
- what routers then cost over a real network;
- whether the fleet recovers in 5 s from frozen workers, a killed router, a lost store or a starved router.

**Why they wait.** The targets for one machine were to be met first, and most are not: see [many cores](many-cores.md) and [a request's path](request-path.md). At 1.27 ms a chat, one machine already predicts 51 to 58 routers' cores against the aim of 48.

**The plan.** 32 machines of 8 cores for the workers, 8 small ones for stores, and 16 to 20 for a router and a generator each. With 8 cores a router that is past the [seven routers](many-cores.md) at which the index divides.
A script recorded each host's cores and stolen time. The commands were tried on one machine, with six workers. From [the earlier runs](scale.md): start no step until every generator has checked its warm-up and made all of its steps.

**Still not run.** The final measurement still misses most of those targets. [Agents in three regions](three-regions.md) were run, and suggest that workers' machines need much more spare CPU than this plan gives them.

## One command for each host

**The problem.** The first run of chats at full size was driven by hand, a command at a time. It took about 200 core-hours for three steps of 60 s, and lost two of them.

| What went wrong | What the command does |
|---|---|
| A warm-up at 20 times the speed never ended | `load --warm-up-speed`, which it sets to 3 |
| Each step was a new `load`, which worked out all earlier steps again. That took over two minutes by the third | One generator lives through the run, and makes every step's requests during the warm-up |
| Three generators missed a start time that had been chosen in advance | The time is chosen once all have said that they are ready, 3 s ahead |
| One step counted 2.4 million turns as seen that had never been sent | Each generator sends what it left unanswered before the next step. Nobody types a step's number |
| One machine in five lost 2 to 4 of its 8 cores | Every host is timed first, with all cores busy, and the worst are left out |
| Checking the warm-up's answers took CPU from the first step | All answers are checked at the end, after the nodes have stopped |

**Keeping the hosts in step.** We considered three ways.

| Way | Verdict |
|---|---|
| A timetable fixed in advance | The warm-up's length is not known, so it either idles or is missed, as before |
| One host that sends the others commands | It needs a remote shell, and the run dies with its connection |
| **Each host works out the same plan, and posts figures to the first** | Chosen. Only data crosses. A host whose flags differ is refused, and an error on one ends all |

Only generators hold up a step. A workers' host that freezes is listed as silent after 5 s, so it cannot cost the others' results.

**Making the requests.** Every generator must follow all requests, since never-seen tokens depend on them all. Three steps of 180 s at 40,000 a second took 131 s on one thread: about 30% drawing them, 27% in the tree of prompts, and 27% in the count of pinned memory. Those three now run side by side, in batches, and take 69 s. The CPU is about the same, 144 s against 131, and so is the peak of 3.4 GB. These are single runs, on three shared cores. A warm-up at full size takes longer than that, so the fleet no longer waits.

**Not built.** The generator does not yet keep a conversation on one router, or follow load reports, since routers send none. It does send a request elsewhere when a router closes its connection, and reports how many. Its cost for each request is unchanged. The command has run in network namespaces only.

## The question for the second run

The first run refused 11% at 35,000 a second, with 21 routers. It said little of where the time went, and its fast tiers were not all full.

**Does a2ddcd25 hold 40,000 a second if it has routers enough, and what gives way first above that?** One machine cannot say. It has 32 cores, and the nodes alone need about 170. What a router costs before its first request grows with the fleet, and a worker's cost grows with the routers, so more routers may not help. We also want each role's time, measured, before choosing what to make faster. [The table](where-the-time-goes.md) has the answer.

**The smallest fleet that answers it.** In the first run a router took 1.35 cores and 1.3 ms for each chat. Routers held at 830 chats a second each, and refused at 1,670. So we take 36, at 1,110 each. Workers took 61 cores, so 30 machines of 8 will do in place of 40. Generators stay beside the routers, since a chat's 90 packets and 176 KB would cost more in the network's tunnels than the generator does. A fifth more machines are started, and those that lose the most time to their hosts are given back.

**A smaller question, before the third run.** In the second, routers' threads queued for a core while a third of their machine was idle. Our own machine does not do that, so only those machines can say whether fewer threads, tied threads, cores that never halt or HTTP/2 would cure it. One router and 150 workers are enough, on 20 cores. We run four such fleets, since machines differ.

## The question for the third run

Since the second, workers report through a relay, slow links stay open, routers hold their streams when credit is short, and a chat costs a router less. On one machine, 2,400 workers and 24 routers run out of cores in the warm-up, so it cannot say whether that is enough.
**Does the fleet now hold 40,000 a second, and recover from faults at that rate? If not, what gives way?** We take 32 routers, at 1,250 chats each, with HTTP/2 and affinity, and 40 machines for workers.
The generators do not follow weights. Each shares its router's machine, so passing a chat on would cost that machine about as much, in the tunnels, as serving it.

## The question for the fourth run

The third refused 0.7 to 2.1%, nearly all at routers whose hosts withheld cores, and its tokens were too old.
**Do 40,000 a second hold once generators follow weights? And do old tokens come from routers, from workers, or from the machines themselves?** Only shared hosts starve a machine in that way.

**Where the generators go.** The third run's tunnels took 2.6 ms for 53 packets, or about 25 µs a packet at each end. Between machines, a chat's body and batches would be about 18 packets and 176 KB. We guess 0.65 ms at each end.

| Generators | A router's machine, for each chat | Further cores | A starved machine can pass on |
|---|---|--:|---|
| Beside the routers | 0.6 ms for the generator | 0 | About half of what a chat costs it |
| On machines of their own | 0.65 ms for the tunnel | About 100, for 50 that are busy | All of it. But a starved generator's machine can pass on nothing |
| On the workers' machines | The same | 0 | All of it. But workers get less slack, and a worker's stall ages the rest of its streams |

So moving them saves a router's machine nothing, and adds machines that can stall. They stay, and the cores go to four more routers.
What a router passes on goes to only six others. A connection writes at most once in 5 ms, so spread over 35 routers nearly every batch would be a packet of its own, which would cost as much as serving the chat.

**A small run first.** Four routers and 300 workers, on 76 cores, check that guess: after a router is killed, its generator passes on everything. They also try the new probes on real machines.

**Both choices were wrong.** Passing on costs more than we guessed, and six routers were too few to take it. [The table](where-the-time-goes.md#7e2be591-weights-end-the-refusals-and-the-tunnels-bound-the-rest) has the run.
