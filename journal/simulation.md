# One simulator for faults and for size

**The problem.** A fault run on real processes tries about 150 faults in 13 minutes, and cannot repeat one.
No machine that we have holds 10,000 workers. The first simulator was one struct that owned every node and
one shared view, so a router could not die, and 2,400 workers had not finished after 10 CPU-minutes.

## Nodes are actors

Each node now only handles messages, and the network decides when they arrive. A pause, a cut and a kill are
then properties of delivery, and no node knows of them. The same nodes serve both uses.

Partitions hold messages, as TCP does, instead of dropping them. Dropping would be simpler, but it tests
a protocol that we do not run: the product never sees a hole in a job's tokens. Only reports can be lost,
repeated and reordered, since the streams claim to survive that.

The cost is that dispatch and the links are written twice, once with tokio and once here. The decisions
(`Pool`, `Journey`, `Stalls`, `Intake`, `Worker`) are shared, and the harness on real processes covers the
rest. Real and simulated searches of three seeds gave the same verdict on all 13 whole steps.

## What it found

| Found by | Fault | Fix |
|---|---|---|
| 2 schedules in 30,000 | A router that woke from a pause restarted a stream's patience, so the stream waited 10.8 s besides the pause | The deadline moves by the length of the pause |
| 1 in 5,000 | A job whose tokens never came reported progress until its deadline, and was refused beside idle workers | It falls silent, and is taken elsewhere |
| Reading, then refusals rising from 18,600 to 22,000 in 10,000 schedules | A woken router aged its requests past the grace for leases to return, and refused them all | The grace counts from the waking |
| 8 in 200,000 | A worker that had once been silent was not copied from for up to 16 s, though it was answering | It is a source again once it has taken a job |
| Reading | A job that waited for a frozen router's tokens held up every job and peer that shared its next block | After 250 ms nobody waits for it |
| Reading | A prompt over 140,000 tokens was failed for its own compute time | Compute is set aside |

The first and third came from one fix for a fault that the real harness had seen, made minutes earlier. The
two found by reading had passed 30,000 schedules: one needs a pause within a single round trip, and no
schedule has so long a prompt. They have tests of their own.

Our wrong guess was that the first failures would be the product's. The first three kinds were the imitated
network's. A cut that was extended let held messages through at its old end, and looked like 10 s of stale
credit. A message held by both a pause and a cut was overtaken, and looked like a wrong answer. A dead
process's hello arrived after its successor's. Held messages now keep their original place in the order, and
timers die with their node.

## Making it large

| Step | Effect |
|---|---|
| One index for all routers | 64 copies would be identical, and would not fit |
| A model whose records are two bytes | Verification can still fail, and nothing is hashed |
| Shards that run one latency ahead of each other | The same result on any number of threads. 5 threads got 2.4 cores on a machine at a load average of 60 to 140 |
| Only one router in eight takes part in the warm-up | Following claims was 35 to 50% of the warm-up with 64 routers |

We expected something in the product to grow with the fleet. Only claims stood out, with a heap allocation
for each of about 30 chunk hashes of a long job in every router, and those are now inline. The rest of the profile is
flat, and mostly cache misses: about 250 µs a request at 240 workers, and 400 at 10,000.

One thing does grow, and the simulator does not charge for it. The report interval stops at 50 ms, so 10,000
busy workers send each router up to 200,000 load reports a second, four times what routers were measured at.

## What it missed

It showed 2,400 workers at 92% of the ceiling while real ones [collapsed](congestion.md), because its messages cost
nothing. Hosts now have links, queues and processors. Its own copies of probing and reporting are gone too, and it drives
the `Prober` and `Reporter` that the server does.
