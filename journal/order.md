# Serving the line in its own order

This goes on from [the new admission](admission.md), which could refuse a quiet tenant beside five floods.

## The problem

The line ranked requests only to shed them, and whichever looked first got a worker. Beside five floods a tenant at 8% had half of their usage, which is within the noise of one long prompt.
Traces of the simulator showed two more causes. An overload lapsed whenever little was shed, and seconds of work then reached the workers. There, floods' jobs came to their last call and passed everyone.

## What was built

- **Offers.** Room at a worker is known only to the request that found it, and may suit no other. So the finder offers it to the first in line, and gets it back if that cannot use it. The network's window calls in the same order.
- **Haste.** Usage fades four times as fast while a tenant has nothing waiting. That gives what virtual time gives, that a tenant with no backlog goes next, and keeps the allowance for bursts and the label that workers read.
- **Full** is a state of its own. It begins before an overload and outlasts its lulls, and in it waiting gains a request no longer queue at a worker.
- **A minor part.** A tenant with a few requests in line, beside others with far more, is not shed. Usage cannot tell that as floods begin, since they have had no service yet.
- A line that grows while the workers' queues shorten faster is no overload. That is a woken router's backlog, seen from another router.

## What each part gains

These are simulated, on seeds 1 to 3, on which the constants were chosen. The commits that begin with "Try" read them from the environment. Offers and haste were measured only together.

| Change | Without it | With it |
|---|---|---|
| Offers and haste | Five floods: one case of seven held, on seed 11 | Four, and one request was refused in all seven |
| Full from a wait of 1 s or queues of 2.5 s | Agents at 120%: turns waited 1.5 to 1.9 s at p90 | Under 0.5 s |
| A cold prompt is paced by half of its own length, not all | Beside fifty floods of long prompts: a cold p90 of 6 s, or refused | 2.9 and 3.6 s |
| An offered request is not paced again, with two smaller changes | Weights of 3:1, long beside short: 1.6 | 2.5 to 3.5 |
| The line also keeps some requests for chance: six, not three | 27 of 38 runs held | 29. Five were kept |
| A minor part | Five floods of turns: 0.12% of the quiet tenant's refused | None on three seeds |

## After a router's pause

Through bridges, one quick fault check answered 93% after the pause, against a limit of 95%. The backlog drained unevenly, and two seconds of it passed for growth.
Two changes followed: an overload needs all that waits to be near its peak of 6 s, and chance was weighed by cost. The next run answered 100%.
But the second change found a mild overload later, so that refusals took 1.25 s at p90 where they had taken 0.8. It was taken out again, and the first alone [was not enough](burst-or-overload.md).

With both, 58 of 71 cases held on seed 11, against 43 before this work. Seven of the misses are beside fifty floods, where the quiet tenant asks for four times its share.
On real processes at 150% from one tenant, no later turn was refused, their p90 was 0.04 s, the median refusal took 0.3 s, and none came afterwards.

## The network needs another order

Seconds to recover on links of 1.5 times, on seeds 1 to 5. The limit is 3.

| Order | After a shortage of 8 s | After a fivefold burst |
|---|---|---|
| Before | 1, 6, 2, 4, 3 | 5, 11, 9, 7, 6 |
| As for workers: turns, then the cheapest | 13, 9, 11, 5, 7 | 6, 10, 8, 10, 12 |
| The same, but the dearest first | 10, 9, 13, 3, 9 | 6, 5, 7, 6, 6 |
| As for workers, and nothing is stored while the fleet is full | 7, 5, 2, 0, 5 | 8, 9, 8, 9, 8 |
| By usage's power of two, oldest first | 8, 6, 8, 1, 3 | 6, 8, 8, 6, 6 |
| That, but newest first while nothing is shed, which was kept | 0, 4, 3, 5, 1 | 6, 5, 6, 6, 6 |

I expected one order to cure [shedding that outlasts a shortage](bugs/shedding_outlasts_shortage.md). None did. A refused turn's bytes come back with the next, so serving the cheap ones probably leaves the largest debt.

## Why workers do not hand out their own memory

The case `pinned-85` has room for 16 contexts, and each stays for 47 s. An ideal allocator was modelled on the same kind of arrivals, with 200 seeds.

| Allocator | Runs that hold at 70% | At 85% |
|---|--:|--:|
| All memory in one pool | 70% | 38% |
| Four workers, best fit | 58% | 21% |
| The same with the reserve for quiet tenants | 34% | 8% |
| Routers' claims, in the simulator on 20 seeds, before and after this work | 20% | 5% |

So that case passes by luck, whatever the mechanism. `pinned-many-85` has 32 contexts on each of 24 workers, as a worker of the default size has of 100,000 tokens. It held on five seeds of five, with a p90 of 0.06 s.
Claims were therefore kept. No real processes were measured at 85%.

## Leads from independent tests (by a model), with no test yet

- With saturated cores, one of two routers shed about 30% for 17 s after a worker was killed, while the other shed none. It happened in one run of two, before the commit "Take no router's backlog for an overload". [It was probably short of CPU](forgiving.md#shedding-on-saturated-cores).
- A bridged quick fault check of `kill-engine,pause-all-engines,overload` refused four of the quiet tenant's requests as the overload began, and an earlier build one. A whole bridged check at about the same commit held.
