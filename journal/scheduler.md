# One fair scheduler, at the worker

These are the rules of 4998ff3. [Labels from the router](standing.md) have replaced the debts, and that file has the cause of the hot prefix's cliff.

## The problem

Fairness was an alarm that each router raised from its own traffic ([overload.md](overload.md)). It had 23
constants, and three kinds of traffic never tripped it.

| One tenant sends | What happened to the others |
|---|---|
| Tiny prompts on 64 connections | A closed loop never runs ahead of the fleet. Shortest-first put it ahead of everyone: 2 ms became 2 s |
| Long answers | A load report had no memory in it, so a worker full of pinned blocks looked idle. 49% were refused |
| Long answers on one prefix | The holders filled and the rest stayed empty. The fleet pinned 38 to 63% of what it could |

## What was built

Each worker keeps a fair queue for its compute and one for its inbound link. It counts its memory, seats and
queue slots. Routers, stand-ins and bridges make one estimate from that report. Routers keep no state about tenants.

The hard part was not protecting a quiet tenant. Nearly every version did that. It was telling a flood from the
largest tenant of a healthy fleet at 95% load, and from a flash crowd that peaks at 110%. At one worker all three look
like a tenant that always has something queued.

Figures are simulated on 24 workers with two or three seeds, unless they say otherwise. *Margin* is a minute's worst
condition over its limit, so under 1 passes. *Flood* is unique long prompts at 2.6 to 4.3 times the fleet, and gives the other
tenants' refusals. The constants could be set from a variable in commits 6babfbd to 3dbe760.

| Rule | Steady at 92 to 96%: margin, refused | Flood | Crowd: margin, refused |
|---|---|---|---|
| The routers' alarm (674b11b) | 0.76, 0 | 0 | 0.79 to 0.89, 0 |
| No fairness at all | 0.75, 0 | 750 to 4,600 | 0.85, 0 |
| 1. Virtual time: a debt drains at the tenant's fair share | 0.87, 0 | 160 to 2,000 | 1.26, 8 |
| 2. A debt drains only while the tenant has nothing queued | 0.96, 354 | 0 | |
| 3. As 2, but the first 1 to 2 s of debt are free (6babfbd) | 0.76, 1 | 0 | 1.33, 4,127 |
| 4. Long jobs pass a debtor's short ones only where those fill the worker (dd16e48) | 0.75, 2 | | 1.29, 926 |
| 5. Short and long debts kept wholly apart (09e235c) | 0.77, 6 | | 1.30, 1,004 |
| 6. Debt counts for at most 0.2 s until a grace of 8 s is used up, and a full queue skips the grace (3dbe760) | | 0 | 1.80, 19 |
| **7. As 6, and those 0.2 s wane as a job waits (11abc1f)** | 0.77, 0 | 0 | 1.00, 0 |

Rows 6 and 7 ran the crowd at its 110% peak only, where the alarm scores 0.89.

**Textbook fair queueing failed on floods.** With others using 80% of a worker, a flood gets 20%. That is below any equal
share, so it never ran into debt, and admission kept only one or two of its jobs at each worker. It looked like an ordinary cold prompt
everywhere. Fairness at each worker did not add up to fairness in the fleet. What gives a flood away is that it never leaves.

**Strict priority for light tenants failed on crowds.** Max-min says that the largest tenant absorbs an excess. For a crowd that is
half of all requests, that means thousands of late cache hits, where holding 30 cold prompts back for a second would do. So a large
penalty has to be earned slowly, and the prompt one must be small and temporary. A penalty of only 0.05 s, if it did not wane, still gave a margin
of 1.63: on a full worker, whoever goes second bears the whole queue.

## Against the alarm

On real processes, with `bench/run fairness`, the alarm held the quiet tenant's p90 at 15 to 37 ms beside long prompts, but at 2.1 to 2.8 s beside tiny
ones, and refused half of it beside long answers. The fair queue keeps p90 under 50 ms in all three, so it stays. It costs this much:

- A crowd at its peak waits longer: 0.36 s against 0.24 s at p90. It also copies 17% more tokens.
- When all tenants together offer five times the fleet, 720 requests/s are answered, against 900. Small tenants now keep their cold
  prompts, which are dear. At twice the fleet it is 1,000 against 950.
- A closed loop of jobs as long as a usual hit takes about 10 s to use up its grace. Until then another tenant's longer jobs can wait
  for their ageing, about 2 s. Jobs are charged for at least 192 tokens, so a loop of tiny ones is caught within 3 s.

## Leaving little to drain

The fault harness floods at five times the sustained rate for 12 s. It needs 0.9 times that rate answered, and 95% of requests from 2 s after the end. These are real runs.

| Rule | Answered in the flood | After it |
|---|--:|--:|
| A debtor's short jobs may wait 2 s | 0.86 | 66% |
| 0.7 s, for all its jobs | 0.83 | 91% |
| Its own short queue may be 1 s, and less for dearer jobs | 0.89 | 87% |
| The same, from the moment that it has 4 s queued | 1.35 | 94% |
| **0.6 s, from 3.6 s queued until its queue runs empty** | 1.26 | 100% |

Waiting for debt to build let in 6 s of cold prompts on every worker. They aged, went ahead of their own tenant's hits, and filled the flood's time.
Routers even out queues, so a long queue at one worker is already news about the fleet.

My first version refused by debt alone. A test of the bridge then showed a latch: a lone tenant at 90% load is always in debt, so its cold prompts would have
been refused for ever. The state now ends when the queue runs empty, as in CoDel.

## Memory and seats

An accepted answer is never taken back, so room for others has to be left in advance. A tenant may take more while it holds less than twelve times what is free.
That is the dynamic threshold of shared-buffer switches. Ten times would miss the target of 90% by one large prompt. On real processes one tenant pins 92%, evenly, and a
second is never refused. The score prices the square of a worker's use, which spreads a prefix when its holder is about half full. Half that price changed nothing that I could measure.

## Wrong guesses

- That the crowd's trouble was the order of long and short jobs. I built rows 4 and 5 for it. A log of hand-backs then showed a fault in the
  prediction: a tenant's whole queue counted as ahead whenever its shortest job was. Reports now give each queue's first and last rank.
- That "no fairness" was a safe control. It had the same faulty prediction, and gave the crowd a margin of 1.29.
- That the worse working set (2 minutes of 6 held, against 5) was the scheduler's. The commit before it did the same.
- That free decoding was free. The longest answer takes 10 ms of CPU, and was made in one go. Beside a tenant that asked for such answers and never read them, a quiet tenant's p90
  was once 2.7 s on a busy machine. Such answers now take turns of 1,024 tokens.

## What the real runs then showed

Alternated with 674b11b on real processes, a hot prefix at 96 to 99% of the ceiling failed five minutes of six, with 2,200 to 2,600 refusals each. 674b11b held all six.
I blamed the flood rule, since that workload has one tenant, and raised its threshold for a lone tenant. Refusals doubled, so that was left out.

The simulator reproduces it, and shows 7 to 10% more computed than never seen. The likely loop is that once a backlog outlasts a session's pause, its next turn goes elsewhere and computes the last one
again. 674b11b falls off the same cliff, but at 100% of the ceiling. On one seed, d4a788d holds and the next commit does not, yet undoing that commit's urgent report did not cure it. Nor did reporting every 20 ms.

Computing a short tail without asking the store (33e9ee6) saved packets, and made it worse. Without that rule, on one seed each:

| | With it | Without | 674b11b |
|---|--:|--:|--:|
| Hot prefix at 97%: refused | about 2,300 | 0, but p90 is still 2.1 s | 0, and 0.11 s |
| Flash crowd at 112%: refused, p90 | 2,769, 2.4 s | 6, 3.0 s | 6, 1.1 s |
| Noisy tenant at 116%: p90 | 0.64 s | 0.23 s | 0.32 s |

So it was taken out. The hot prefix's cliff is still lower than it was, and the cause is not established.

## What replaced it in 0.2.0

[Admission](admission.md) has the reasons. These are the rules and constants that the manual leaves out.

A request waits in line at its router's *door* while no worker has room for it, or the best one's queue is longer than 0.7 s plus the request's own service.
It is refused only at its [deadline](../docs/architecture.md#deadline-and-failover), or in an overload.

A tenant's *usage* is the compute that it has lately had, over its [weight](../docs/limits.md). It fades in 16 s, or in 4 s while the tenant has nothing waiting.
The lower usage goes first, in line and at workers, which read it from each job. Against a turn, a cold prompt also bears the usage of all other cold prompts.

The last thirteenth of memory and seats is closed to *heavy* tenants, whose open requests' ages add up to
half of the mean or more. A router's oldest request that fits in no stand-in *claims* the emptiest one, and newer requests avoid it.

| State | Found when | Then |
|---|---|---|
| Full | A request has lately waited 1 s in line, or most workers have 2.5 s queued | Room goes to the first in line. Cold prompts enter at the pace of the compute that turns leave |
| Overloaded | Also, 3 s of work waits, and has grown for 2 s or stands. A router's pause or start gets 10 s to clear | The line keeps 0.25 to 1.5 s of work, or 2 s more for tenants under their share. The rest is refused after 0.25 s |

An overload never sheds work that has begun, a tenant with a minor part in the line, or one with a longer [`max_wait_s`](../docs/limits.md). The lines for a router's CPU shed likewise. A minor tenant is also [forgiven](forgiving.md) what the usual usage lacks of 3 s.

Routers time pings on their links to workers. When most are delayed, a router limits its work in transit to what the links lately delivered in 0.25 s,
as TCP does, and the rest waits at the door. A delay of up to 0.8 s that remains when the links have drained is taken for distance.
After a cut, new requests also wait until the router's accepted streams have workers again.

Within a class, the job with the least work left goes first. It counts as shorter if others wait for its blocks, and ever shorter after 1 to 2 s.
A job passes those with more usage once it has waited for about its own length, and 2 s at most. It does so sooner in an overload, and a short job passes a long one at once.
Accepted answers may take a worker past its memory, by as much as the longest prompt there.
