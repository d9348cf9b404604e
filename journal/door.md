# Wait first, and refuse in one place

## The problem

At 4998ff3 about 22 mechanisms could refuse or delay a request, and several refused on a guess. One frozen worker of eight, at 1% load,
had 92% of requests refused for as long as they kept coming. Delay alone had 7 to 18% refused. At 2,400 workers a step from idle refused 0.5%,
so even 40,000 requests/s did not count as sustained. Each guess was reasonable, and a wrong one cost the request.

## What was built

A guess now only holds a request at the router's door. Two things refuse it: its deadline, and a queue that has grown for two seconds.
Both designs were built. The one that refuses is 4998ff3, and 9f802da is the first that waits, with its constants in variables.

These are real processes, with 20 workers on links of 1.5 times their steady traffic, in single runs.
The waiting design is as it stood at 4a45bba. [The benchmark page](../docs/benchmarks/congestion.md) has the final code.

| | Refusing | Waiting |
|---|--:|--:|
| Refusals with room, in the cases of a frozen worker, jitter and a pause | 92%, 7 to 18%, most | 0 |
| Recovery from a dip of 2 s, and of 20 s at the routers | 1 and 1 s | 2 and 1 s |
| Recovery from a dip of 20 s at the workers, and at the stores | 1 and 3 s | 5 and 12 s |
| Recovery from starved workers, and from a fivefold burst | 6 and 4 s | 2 and 3 s |
| The time to a refusal in a lasting shortage, at p90 | 0 to 1.3 s | 1.3 to 3.0 s |

Waiting wins where there is room, which is the common case and promise 5. It seemed to lose after a long shortage, because what waited
must still be served, and I accepted that as its price. That was a wrong guess: [three faults](#why-recovery-was-slow) caused the loss, and waiting did not.

## How long a worker's queue may be

A request goes to the best worker only if that queue is under 0.7 s plus the job's own time. It does not take a worse worker instead: on engines that
would mean a recompute to save a short wait. The limit grows with the time held. Without that, a closed loop's new request takes each place
that frees up, and the ones that wait reach their deadline. It also tells a request when to look again, so this part needs no line.

At first that held even near the deadline. After a pause, idle workers looked slow, and 7 of 40 requests waited for the others until they were refused. Workers that would miss the
deadline now come last, and a pause of over a second no longer counts as slowness.

## Telling an overload from a burst

CoDel's test, a queue that has not been empty, would refuse 14 prompts that two engines begin within 7 s. So the test is growth: more requests
held than let go, in two periods of a second. Every part of that rule came from a failed run. The three rows about a woken router
were guesses, and [have been replaced](#why-recovery-was-slow).

| Rule | What went wrong |
|---|---|
| Shed only at the door | The first two seconds of a fivefold burst had gone to workers, and waits were still 7 s twelve seconds later. Shedding those too gave 3 s |
| Shed at workers throughout | Refusals in a lasting shortage took 2.9 s at p90. Now only what was placed before the overload was known is shed there |
| Blame by requests held | A flood's victims have many hits held behind one cold prompt. 55 to 208 of their requests were refused in the simulator. By work that stays held, 0 or 1 |
| Blame by work alone | On engines a quiet tenant's hits are held too, and 12 of 52 were shed. It must also have many requests open |
| Stay in overload at any growth over 5% | The backlog after a flood kept it going for 5 s, and 90% were answered against a limit of 95%. It now ends when growth falls to a quarter |
| Any growth in the second period | A router that woke from a pause let in a burst, and the other routers shed 79 requests. The second period must have half the first's growth |
| Growth alone | That still shed after such a pause in 2 short fault runs of 14, since all of a router's usual traffic is held for a while. The queue must also grow by more than that traffic, or hold one request for 2 s |
| 2 s for any held request | The short fault run then failed on a quiet machine: 16 refusals with room, at the router that had not paused. Workers need about 4 s for a woken router's 500 requests, so a wait for workers must last 6 s. With 6 s for the network too, the unit test of a shortage failed |
| Four requests of growth in each period | Eight workers, with one paused and a store away, held a dozen by chance, and 19 were shed in one short fault run of about 25. The queue must now grow by 24 in all, which larger fleets should pass within the same two seconds. That was not measured by itself |
| A short job counts only the shorter ones ahead of it | Each size of job filled the limit in turn, so workers held 3 to 4 s after a flood. Draining that looked like a second overload in 1 flood of 15. In an overload all short work now counts, and answers rose from 1.2 to 1.3 times the sustained rate |

A blamed tenant's long jobs go behind everyone else's. Without that, a flood of unique prompts put the others' p90 at 1.6 s, against 0.2 s.

## The line for the network

| Order, simulated | Recovery from 5 s and 20 s at the routers | Answers over what the links could carry, in the 20 s |
|---|--:|--:|
| Least usage first, then oldest | 2 and 15 s | 1.00 |
| Oldest first | 5 and 10 s | 0.66 |
| Newest first | 0 and 8 s | 0.64 |
| **Usage by its power of two, then newest** | 3 and 15 s | 0.93 |

Strict fairness puts a whole shortage on the largest tenants, whose sessions then all come back cold. The simulator's sessions go on as if refused turns had been
answered, so no order recovers from 20 s within 3 s there, and 4998ff3 took 7 s. On real processes, putting short orders first as well raised answers from 0.86 to 0.94,
and recovery from an 8 s dip from 1 to 9 s, so it was left out.

The window no longer keeps shares or a bias by size. It finds distance by draining its queues, as BBR does.

- **I brought the collapse back for ten minutes.** To keep a frozen worker from looking like congestion, I let a link give a sample only while it had no
  unanswered ping. In a flood every link has one, so eight workers never gave the twelve samples that open the window, and 0.4% of requests were answered. The simulator,
  with 48 workers, did not show it. A link now gives up to three.
- The first pong after a drain is the quickest, so under jitter it read 50 ms for a mean of 200. The slowest of the first four is used.
- Workers' own copies do not drain, so their queue passed for distance, and the window grew until answers took 3 s. A later drain that shortens the delay at all now halves it.
- Requests that were held while distance was being measured counted as an overload, and 37 were shed when a round trip grew to 400 ms in front of engines. They no longer count.
- A bridge waits only 0.5 s for a prompt, so a stream could begin while its prompt was still in line. When its turn came it was woken, had nothing to do, and was woken again. That spin
  stopped a whole router for 8 s. Only the fault check with bridges and delay together found it.

## A router that is cut off

It must say 503, so that clients go elsewhere. Leases alone were too slow for links that flap every second, so half a second without any pong counts too.
Its links then come back one at a time, and new requests won the race for them against stranded streams: 11 streams ended in an error behind new work in one run.
New requests now wait until those streams go on or end.

Sixty short cuts in a row found three more gaps. Once leases have lapsed no order leaves, so no ping met the cut and it was forgotten the moment it healed. A gap of 1.5 s in
all workers' reports is now remembered too. A stream that moved to a worker whose link only looked alive did not count as stranded. And one of five ways to refuse a request
skipped the test for being cut off, which is now made in one place. My first guess was that a cut had been taken for distance. Ignoring distance cured nothing, and gave 503s in plain congestion.

## Engines that fail at a request

Two failures end a request, with a 502 that SDKs do not retry. My first version counted an engine's 429 and an engine that had already hung, and so gave that 502 to 98 harmless
requests when all engines were paused. A bridge now hands back whatever cannot have caused the failure.

## Why recovery was slow

At cfda1f4 most long shortages took 5 to 12 s or more to recover from. A table of each second's waits, sources and refusals showed three causes within minutes.
The benchmark's single figure of recovery had shown none of them.

1. **Every job waited for the store.** A job asks the store for its new tail, in case an earlier turn put it there, and waited four times the store's delay
   for the miss. So with slow stores the median request was 2 s late while lanes idled. Routers took those waiting jobs for full queues. A job now waits that
   long only for blocks that a router credits, and does not ask at all if the store is slower than computing. Slow stores no longer show in the waits.
2. **A mild overload was never noticed.** It had to hold a request at the door for 6 s. But the wait that a request accepts grows as it is held, so it moves to a
   worker's queue by 4.3 s at the latest. With workers at half their CPU the median wait reached 5.3 s, and nothing was shed. The simulator had hidden this, since its overloads were large enough to pass the other test.
3. **Measuring distance erased the growth.** Holds were not counted while the window drained its queues, which it does every 2 s, but their releases were.

The 6 s had been there to outlast the burst of a router that wakes from a pause. I weighed four ways to tell that burst from an overload, and built the last.

| Way | Why not |
|---|---|
| More periods of growth | A mild overload's growth is noisy, so the count keeps starting again |
| No overload while workers' queues shrink | They shrink by the spare capacity, which is less than the noise of one cold prompt on eight workers. They also shrink during shedding |
| Routers exchange their queues' lengths | Small fleets have no such link, and the simulator would need it too |
| **The woken router marks its jobs, and workers report that they have some** | It costs a bit in a job and a bit in a report. A router that stalls for a second again and again would put off every router's shedding, and leave only deadlines |

That took out three rules and two constants. Then the order of the line showed. It went by usage, which counts always having a request waiting, so in a shortage all four tenants had the same level.
The smallest, with 7% of the traffic, lost 29% of its requests after waits of up to 9 s, since it was never blamed and so never shed. These are three runs each, on 20 workers with links of 1.5 times their traffic.

| In a dip of 20 s at the routers | Refusals at p90 | The smallest tenant's refusals, in one run | Carried |
|---|--:|--:|--:|
| As it was | 1.5 to 1.8 s | 18% | 0.91 to 0.99 |
| A tenant in line need not be heavy to be blamed | 1.0 to 1.5 s | 14% | 0.93 to 1.01 |
| **That, and blamed tenants go last** | 0.25 to 0.5 s | 0 | 0.91 to 0.98 |

Small tenants have more cold prompts, so serving them first can carry less. Straight after two other shortages, nine such dips carried 0.76 to 0.87, against a limit of 0.8.
Blame also jumped between the two largest tenants each second, because the one that was not blamed was served in full. Each tenant's part now keeps half of the last period's.

A burst of five times the traffic leaves 1.5 s of cold prompts on each worker before it is noticed, and the spare 30% took 6 to 8 s to drain them. They used to be shed only after twice their own length.
Shedding them after 0.7 s gave 3 to 5 s, and needed no estimate. Half their length gave the same.

## Routers that share a shortage

Recovery from a dip at the workers still took 4 to 6 s in most runs. A table of refusals by router and second showed why. In one run a single router of three did all the shedding. That stopped the others'
queues from growing, so they saw no overload, and went on placing requests behind waits of 2 to 4 s. In other runs the routers took turns, and each needed two new seconds of growth after its lull.

These are 20 workers on links of 1.5 times their traffic, two dips of 20 s in each run, on separate 8-core machines. A breach that came only from the next fault's first second is left out.
The last two rows had 12 s more rest between faults, which may flatter them.

| | Recovery from each dip | Refusals at p90, in each run's worse dip |
|---|---|---|
| Each router alone | 1, 4, 4, 5, 4 and up to 3 s | 1.8, 2.5 and 2.0 s |
| An overload survives a lull of 2 s | 6, 5, and six of up to 3 s | 1.3, 1.0, 0.25 and 0.8 s |
| **Workers pass on whom routers blame** | 0, 12, 1, 1, 2, 1, 2 and 2 s | 0.8, 0.25, 0.25 and 1.0 s |
| Both | 1, 0, 0, 2, 8 and 1 s | 0.25 s in all three |

The lull rule adds little once blame is shared, and with it alone two runs of four carried under 80% while workers were starved. So it was left out. Sharing costs a bit in a job and a bit in each flow of a report.
It names tenants and not just the fact of an overload, or a router that sees only quiet tenants would blame the largest of them. It counts only while a fifth of the router's own requests are held, or
one router's bad link would cause refusals at the others. That was not enough: a router that came back from a cut blamed a tenant for its own backlog, and the one healthy router refused 227 requests.
So a router that was cut off keeps its blame to itself. A router that is starved of CPU still does not, and is the likely cause of [87 refusals with room](../docs/benchmarks/faults.md#results) in one mixed run. I did not try workers' mean queue as the signal, since that is long at a healthy 98% of the ceiling too.

At first a job carried its mark for as long as it queued, and a tenth of requests held was enough. Shedding then outlasted a flood by 7 s, and 92 to 98% were answered from 2 s after it, where 99.9% had been.
A mark now lasts 0.25 s, which gave 99.7% in the worst of four floods. The table is from before that change.

## A queue that stands without growing

After all 20 bridges were paused for 12 s, a tenth of requests waited 6 s or more for the next 20 s, and 1 to 5% were refused at their deadlines. The engines computed 270,000 tokens a second for traffic that needs 170,000,
because sessions that wait get moved, so almost nothing drained. The door saw no overload, since its queue was not growing.

| Evidence of a standing queue | Result |
|---|---|
| Requests are held at all, as in CoDel | Not built again: it had refused bursts for which there was room |
| Refusals at the deadline | Not built: the first comes 8 s after the pause |
| **A wait of 5 s counts as growth, while its tenant still sends** | 927 requests were shed in the seventh second, and p90 was 1.4 s in the eighth. Without it about 400 were refused late, and p90 was 3.9 s in the twentieth |

A burst does not trigger it, since its tenant has stopped sending by then. A closed loop that keeps a queue of 5 s does, and such a tenant should be given a `max_wait_s`.

**Still missed.** In the dip that took 12 s, the fleet carried nearly everything by computing what it could not copy. Its queues grew too slowly to count as an overload, so little was refused, and waits of 4 s had to drain.
With workers' CPUs starved, refusals take 0.4 to 2.2 s at p90 against 1 s, because so mild an overload is found only after 3 to 7 s and what has waited by then is refused late.
