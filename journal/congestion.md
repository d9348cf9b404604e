# Why a fleet collapsed, and what stops it

At 674b11b a two-second dip in the network, at 71% of the ceiling, ended with nearly every request refused until the load
stopped. The runs here have 48 real workers on four hosts (network namespaces), with links capped at 1.5 times their
steady traffic.

The window below refused what did not fit. Requests now [wait at the door](door.md) instead.

## The loop

We expected silence to come first: workers seem dead, so their jobs are tried again. The counters show an earlier step.

| In order | Counter |
|---|---|
| A slow copy meets its 400 ms timeout, so the worker asks for the whole prompt | 239 prompts in 2 s. The routers' output goes from 4 to 23 MB/s |
| Orders queue behind those prompts, and their workers seem silent | 4,500 attempts a second, for 1,150 requests |
| Probes queue too, and leases lapse | 51 of 100 streams credited |
| With no credit, every order carries its prompt, and workers read the store | 260 MB in the routers' send queues. The stores send 40 times as much |

What waits in a socket cannot be called back, and no worker's load shows it, so admission kept admitting. With only the
routers' link capped, retries alone kept the loop going.

The simulator had no bandwidth, which is why it held 92% at 2,400 workers. With links, queues and processors it sent
12,799 bytes a request, against a real 12,300, and collapsed in the same way. It recovered in 6 s with links of twice the
steady traffic, and at once with three times.

**A wrong guess.** We thought that a retry budget would be enough. With no retries, with no fetch timeouts, and with
neither, the simulated fleet still collapsed. Any miss makes a request many times larger, so the router must limit what
it sends, whatever the reason for sending it.

## Options

A ping behind an order measures the queue that the order met. What to do with that delay:

| Design | Result |
|---|---|
| Refuse at random, in proportion to the delay | The simulator collapsed. Real processes took 8 to 14 s, because each fall in the delay let in a burst |
| A window steered by the median delay, as in FAST TCP | Only pings that return are measured, so in a flood it reads far too low |
| **A window on unanswered work, of the delivery rate times 0.25 s, as in BBR** | 0 to 2 s |

The window exists only while most pings queue. It counts tokens to copy or compute, and a resent prompt needs room like a
new request, so there is no separate retry budget. A route that has grown longer looks like a queue, so a standing delay
is tested by cutting the window. If the delay stays, it is distance.

Refusing large orders first answers more during a shortage, but their prompts all come back afterwards. In a 10 s dip at
the routers, counting 5% of an order against the room left gave 0.71 of the possible answers and 1 s of recovery, and 30% gave
0.90 and 3 s. We took 20%.

The other loops:

| A failure that made work | Now |
|---|---|
| A worker that lacked some blocks was sent the whole prompt | It is sent the tokens from the first missing block |
| A copy was priced at the configured speed | It also pays the measured delay |
| Writes to a slow store piled up | Unconfirmed writes are bounded |
| A router short of CPU tokenised requests that it then refused | It refuses first, and bounds the line for tokenising |

## Results

`bench/run congestion`, single runs at 1.5 times on a machine that was busy with other work.

| Shortage | Recovery, s |
|---|--:|
| Workers' links at half the steady traffic, for 2 or 10 s | 0 to 1 |
| The same for the routers, the stores or one host | 1 to 2 |
| Frozen workers, and starved routers or stores | 0 |
| Starved workers | **6 to 9** |
| A fivefold burst | **8 to 11** |
| Dips with links of 1.25 times, and clients that retry | **4 to 12** |

Nothing collapses, but the last three miss the 3 s target. In the simulator a 20 s dip at 1.25 times takes 13 to 15 s,
because the never-seen tokens that were refused come back and must still be computed and stored. We think that the burst
is the same debt, and have not shown it.

## Bytes and packets

At 48 workers a request went from 12,300 bytes in 26.7 packets to about 6,600 in 9.3. [At full size](scale.md), with 14 routers, it was 58%
and 41% of what it was.

| Change | Price |
|---|---|
| Routine reports every 100 ms, and long jobs at once | None seen: 24 simulated workers sustained the same at 5, 25, 50 and 100 ms. Credit for a new block comes later |
| Short hashes of 40 bits, and tokens packed to their width | More false matches, which the worker's own keys catch |
| A short new tail is computed without asking the store | 0.4% more compute on steady traffic. Taken out again: see [the scheduler's record](scheduler.md#what-the-real-runs-then-showed). It is now done only [while the store is slow](door.md#why-recovery-was-slow) |

## One byte fails the simulator's test of recovery

A field that only bridges use made every stand-in's load report one byte longer. `a_fleet_uses_what_is_left_in_a_shortage_and_recovers_with_the_load_on` then recovered in 4 s where 3 are allowed,
with a wait of 0.5 s at p90 in the deciding second. What only bridges report now lies in one optional part, which takes that byte back, and the test passes unchanged.
So its seed sits on the limit, and the recovery has no slack. Any change in a message's size can tip it until [shedding ends sooner](bugs/shedding_outlasts_shortage.md).
