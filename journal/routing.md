# Choosing a worker, and the order of work

## The problem

The fleet is full when its lanes are. Editor traffic is half short jobs (about 15 ms each) and half cold
prompts (about 1.6 s each, 0.7% of requests). A sustained rate needs the short ones within 0.5 s at p90
and the cold ones within 3 s, while every lane stays busy.

The first whole version is commit 218da95, called `baseline` below. It scores
4 × (uncached time) + backlog, its workers are first come, first served, and the store gets only evicted
blocks. On real processes it sustained 32% of the ceiling on steady traffic and 8% in a flash crowd. The
code for peer copies, shortest-first and early writes was already in that commit, unused, so that each
could be turned on and measured alone. It already credits work in flight, and sends only outlines.

Figures below are simulated unless they say otherwise: 24 workers, 2 routers, minutes of 60 s. "Margin" is
a minute's worst condition over its limit, capped at 2 and averaged, so under 1 is a pass.

## One change at a time

The highest of a rising series of minutes that held, one seed. The first three rows use the `baseline`
commit, the next three a4abb11, and the last three the product.

| Score | Peer copies | Order | Store written | Steady: requests/s, share of ceiling | Flash crowd: busiest 5 s |
|---|---|---|---|--:|--:|
| Overlap against load | no | first come | on eviction | 255, 30% | 10% |
| | no | shortest | on eviction | 492, 61% | 10% |
| | no | first come | early | 731, 89% | 20% |
| | yes | first come | on eviction | 731, 89% | 100% |
| | yes | shortest | on eviction | 675, 80% | 93% |
| | yes | shortest | early | 710, 86% | 93% |
| Predicted time | yes | shortest | on eviction | 787, 95% | 100% |
| | yes | first come | early | 787, 95% | 100% |
| | yes | shortest | early | 787, 95% | 100% |

Being able to move blocks is most of the gain, by either route, and only peers save a flash crowd. The score
adds about 8%. Shortest-first doubles the rate alone, but to my surprise adds nothing measurable once short
jobs can leave: they seldom meet a long one. It stays because it is what protects hits when they cannot
leave, in a flood or on a small fleet. Steps of the series are 3 to 10 points apart, so smaller gaps are noise.

## The score

Commit cc990bf reads every weight from the variable `KNOBS`; about 110 settings were run on five
workloads, with one seed. Real runs with fresh seeds came afterwards.

**Wrong guess: spread short jobs evenly.** I expected the best fleet to give every lane the same share of
short jobs, and cold prompts the rest. Every term that pushed that way lost.

| Steady at 94% of the ceiling | Margin |
|---|--:|
| Cold jobs avoid lanes by their full share of short jobs | 1.11 |
| The same, and short jobs pay 0.4 s × the share | 1.71 |
| Short jobs ignore long work, and are only balanced | 1.72 to 1.97 |
| Short jobs *prefer* crowded lanes, by 0.1 s × the share | 0.81 |
| Cold jobs count half of the share, and short jobs avoid long work | **0.63** |

With even shares a cold prompt takes twice its compute, which uses up most of its 3 s before any queueing,
and leaves a half-done prompt on every worker when the minute ends. It is better for short jobs to crowd
onto some lanes, where they have slack, and leave the others to cold prompts. That costs about 300 copied
tokens a request, a fifteenth of what the link can carry. Cold jobs count half of the share because the
rest moves away once they arrive.

| What a short job pays for long work L | Steady at 98% | Working set at 93% | Flash crowd, peak 110% |
|---|--:|--:|--:|
| 0.3 × L | 0.93 | 1.12 | 1.14 |
| 1.0 × L | 1.47 | 1.39 | 2.00 |
| share × L | 0.92 | 1.01 | 2.00 |
| share × min(L, 1 s), with late ageing (working set at 95%) | 0.88 | 1.10 | 0.96 |

Share × L is the delay that the lane's short jobs really cause, and it stops needless copying where lanes
are idle and links are the limit. Without the cap, a burst of cold prompts drove all short jobs onto a few
lanes. Charging a copy twice was the best of 1, 1.5, 2, 3 and 4 times: at 1 agents copied 4,800 tokens a
request, and at 4 a hot prefix never spread (margin 2.00). The size of the sample (2 to 24 for short jobs)
made no difference that I could tell from noise.

Stale load does not cause herding, for three reasons: a router adds its own placements to the last report,
a worker reports a long job at once, and it hands a job back if the wait is 0.4 s worse than predicted.
On real processes, 16 routers and 1 both sustained 789 requests/s on the same seed.

Left out: hashing the prefix when no worker has credit. A worker without a plan asks the store anyway.

## Ageing

| Ageing | Steady at 98% | Flash crowd, peak 110% |
|---|--:|--:|
| 0.3 s a second from the start | 0.90 | 1.34 |
| 0.1 s a second from the start | 0.93 | 1.14 |
| None | 0.87 | 0.91, with refusals |
| 1 s a second after 2.5 s | 0.89 | 0.88 |

I shipped the last, starting at 2 s. Then a real flood showed what those workloads had not: while its first
backlog drained, every lane had an aged long job, and the other tenants' p90 was 4 s.

| Age decides | Others' p90 and p99 in a flood | Cold p90 in the three hardest of six steady minutes at 97% |
|---|---|---|
| Every slice (4be3bb6) | up to 4.1 s and 5.1 s (real) | 2.3, 3.3, 2.7 s |
| One slice in three | 0.03 s and 0.25 s | 2.6, 4.5, 3.4 s |
| One in two (cccde31) | 0.08 s and 2.2 s at worst | 2.4, 4.2, 3.1 s |
| **One in two under overload, else every slice** | 0.08 s and 2.3 s at worst | 2.3, 3.5, 2.8 s |

I first took this for a plain trade-off and shipped one in two. Real runs on 7 workers then missed on cold
requests at 82% of the ceiling, where they had held 86 to 90%. The two cases differ in something that the
router already knows, so it now tells the worker. The last two rows were run after overload.md's seventh rule,
which let shares lapse now and then in a flood. Repeating the 7-worker runs gave 77 to 81%, so that miss was not
due to ageing alone, if at all: a minute on so few workers varies by ten points.

## Eviction

A run's worth is its last use plus β turnovers for each doubling of its uses, up to a cap.

| β, cap in doublings | Working set at 95%: margin, tokens copied | Agents at 96% | Steady at 98% |
|---|---|--:|--:|
| LRU | 1.10, 12,660 | 0.83 | 0.88 |
| 0.25, 4 | 0.89, 11,987 | 0.88 | 0.87 |
| 0.5, 4 | 0.82, 11,486 | 1.10 | 1.00 |
| 1, 4 | 0.80, 11,151 | 1.48 | 1.32 |
| 2, 4 | 0.80, 11,171 | 1.73 | 1.61 |

Frequency helps where the working set does not fit, and hurts as soon as the reward reaches a whole
turnover, because ended and moved sessions stay. The product uses 0.25 and a cap of 2.

## Copying from peers, or writing early

Both stay. A peer is twice as fast on the inbound link, and is the only source for a prefix still being
computed. An early write costs at most a fifth of the outbound link, at the lowest priority, and is why a
dead worker costs a read and not a recompute.

## A fault in the simulator

Its first runs computed 0.78 times the never-seen tokens, which is impossible. The free model filled only
half of each key, and the store's catalog matches on the other half. Keep that ratio in every report.

## Every term of the score

These are the terms of 0.2.0. Each is in seconds, at the paces that the worker has measured. A short job has fewer than 2,048 tokens to compute, and a lane is a worker's compute, which does one job at a time in slices of 8 ms.

| Term | Why it is there |
|---|---|
| The predicted time to the first token | This is the wait for the inbound link and the lane, the copy, the compute and the network delay |
| The time of any copy, which counts 2.4 times in all | Other users of the link lose that time too, and sessions should not move for small gains |
| Up to 2 s for how full the worker's pinned memory or decoding seats are | A prefix spreads to another worker well before its holder is full |
| On stand-ins, a price for a worker that verifies and reads over 6 million tokens a second, in proportion to the prompt | That work is in no queue, and one request never gains enough to pay for the copy of a very long prompt |
| On stand-ins, 2.5 s on a worker whose memory an older request has [claimed](details-of-the-design.md#admission) | Small requests would otherwise take whatever comes free |
| While many requests wait for the store, a penalty for every block that the worker would have to add | Fast memory is then scarce, and a second copy of a context would evict another session |
| For a short job, the short jobs that are queued there | The rest of its session will follow it to that worker. The queue counts for more if the job would have to copy |
| On stand-ins, the delay that the job would cause to longer jobs by going ahead of them | Long jobs then run at nearly full pace |
| A bonus of 3 s if the session's previous turn is still queued there | Any other worker would compute that turn again |
| On engines, the compute counts three times, and the delay to the other answers in the batch is added | A session that leaves an engine without its blocks is computed again, which holds up the next engine's sessions |
| On engines, 0.15 s for a copy from a peer | The copy holds up the peer's batch and evicts another session |

A cold prefix is computed once, even if many requests for it arrive together. Workers report long jobs to the routers at once. A long job also asks its router
after 10, 30, 70 ms and so on whether an older job has begun the same work, and if so takes the blocks from that job. Jobs wait only for older jobs,
so waits cannot form a cycle.

A request's steps in detail:

1. **Keys.** The bearer key decides the tenant. The router turns the prompt into block keys, and
   [tokenises only what it has not seen](../docs/prompts.md).
2. **Lookup.** The index gives the workers that hold the longest prefix, and how much of the prompt the store holds. Workers' load reports
   add the chunks that are being computed or copied. Only nodes with a live lease count.
3. **Choice.** The router [scores](../docs/architecture.md#the-score) those workers and a sample of the rest. If none of them can
   begin soon it searches the whole fleet, and then [holds the request](../docs/architecture.md#admission).
4. **Job.** The router sends only what the worker should need: the keys from the last chunk that it holds onwards, the tokens
   that it may have to compute, and a plan. The plan says which blocks a peer holds and which the store holds. The worker asks
   for more of the prompt if it turns out to need it, and hands the job back if it is much busier than the router thought.
5. **Blocks.** The worker asks the plan's peer, then the store, and computes the rest. It waits for a slow store only if the router
   credits the store with the blocks. A peer that is still computing the blocks passes them on as it goes. A job does without peers once they have fallen 3 s behind their pace in all, in its own copies or in those that it waited for. The plan is only a hint:
   a chunk's first key decides which store holds it, so a worker can find it with no index.
6. **Answer.** The worker verifies the prompt's whole chain of records, from a first key that it derives itself. It then
   reads the blocks and sends tokens. If it fails, the router asks another worker for the tokens that are still owed.
7. **Saving.** The worker reports its new blocks, and writes them to the store at the end and after
   every 4,096 tokens, so that little is lost if it dies.
