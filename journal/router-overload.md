# A router that is short of CPU

**The problem.** In the overload at 2,400 workers the median first token took 4.3 s, half of the refusals came only at the deadline, and a router grew to 7.9 GB.
We had blamed the workers' machines. One router, on a core that it shared with six busy loops, showed all three by itself.

Every request that had been read joined one run queue. That queue was the backlog, so each answer, pong and update waited behind thousands of bodies, several times over.
No line was long, and so nothing saw an overload.

These are runs of 20 s at 1,500 requests a second, about twice what the router could carry, with 80 workers on a shared machine. The loops stopped with the load,
so the first two rows' answers include a backlog of up to 8,000 that was served afterwards.

| | Answered | Their extra wait p50, p90, s | Peak MB | Refused as |
|---|--:|---|--:|---|
| As it was, twice | 24,200, 23,900 | 4.7 to 5.6, 9.4 to 10.2 | 2,350, 2,370 | Late at a worker |
| Tokenising works for an eighth of the time that it stood aside | 22,300 | 7.3, 12.1 | 2,320 | Late at a worker |
| A line after the body is read, with that and without | 14,600, 8,600 | 0.9, 1.2 to 4.4 | 730, 1,340 | `tokenising` |
| **A line before it is read**, twice | 15,200, 15,800 | 0.8, 1.2 to 1.4 | 380, 350 | `tokenising` |

The line lets 16 requests a core begin in each round of the run queue, half of them for any one tenant. It refuses by the door's own rule. With four loops, the longer stints of tokenising gave 22,300 and 26,500 answers
against 22,100 and 23,600, which is within these runs' spread. So we dropped them.

**The first line collapsed on real machines.** With eight routers of 4 cores and 16 GB, at 1,660 requests a second each, six refused thousands. The two that we looked at gave almost no answers for 15 to 20 s. They were reading every body only to refuse it.
8,000 bodies took half of `--request-mib`, at which freed memory goes back to the system at once. So each new body cost 45 page faults, 140,000 a second, and reading took all the CPU.
A request now waits unread, and a refused body passes through the connection's buffer without being kept. Its time in line counts against its deadline.

**What it costs.** A shortage of more than 2 s now refuses requests that a longer wait might have answered. With 8% of 2,400 workers frozen, three routers refused 9,143 where the old code, on other machines, had refused 90.
We kept it, since an earlier build without it took 16 s to recover once a router had fallen behind.

**Left open.** Refusing is not cheap. One router at full size took 2.7 cores to refuse 3,900 requests a second and admit 800, so a refusal may cost over half of what an answer does. The kernel still has to deliver
180 KB. Closing the connection would spare that, but a client that is still writing would then see a reset and not the 429. And requests that wait at the door or at a worker still hold their bodies, which took a router to 6.5 GB.
