# What fast memory keeps

## The problem

Agents' contexts are 15 times fast memory at the compute ceiling. Recency with a bonus for reuse kept a
context whole or not at all, let one tenant's flood push out every other, and never hit when sessions took
turns.

## How much there is to learn

This is the share of tokens missed by one pooled memory, with the best time to keep each class, calculated
on the recorded conversations.

| Classes | 180 sessions | 240 |
|---|--:|--:|
| None, which is LRU | 18.5% | 28.4% |
| Earlier gaps and the answer's length | 17.7% | 27.2% |
| Boosted trees on everything that a stand-in sees | 17.7% | 26.4% |
| Those, and how the answer ended | 16.1% | 23.6% |
| Perfect foresight | 6.6% | 11.4% |

I expected prediction to be the main lever, and it is worth about 4%. How an answer ended is the one strong
signal, and stand-ins do not have it.

## The design

A run's worth is its learnt hit density times the cost of a miss on it. The cost is 1 for the end of a
prompt, which can be back in time, and more for a head whose loss would make the turn late. The shorter the head, the more each block of it is worth.

| Step, in the simulator | Sessions | Late |
|---|--:|--:|
| Trimming before relays existed (landed as 4a3f065), against none | 130 | 23.0% against 12.7% |
| Relays and the lane, with LRU | 190 | 12.7% |
| Learning by each worker, trusting a few hits | 190 | 13.1% |
| The same with all workers' tables pooled, as an experiment | 190 | 12.2% |
| Trimming, with the prior alone | 190 | 12.1% |
| The router prices a late turn | 190 | 11.1% |
| The same, on two other seeds | 185 | 10.8% |
| Under shortage, a context joins the holder of its opening | 185 | 9.8% |

One worker sees about 500 turns in a run, so learning added more noise than knowledge, and the prior now counts
for half a memory of hits. Pooling the tables would need gossip, and its gain vanished once the rest was
tuned. The learner stays because it is even on agents and wins elsewhere: on `returning` it cuts the tokens
read from 24,700 to 16,900 a request in about five minutes. That needs the prior to give way at once where hits
fall far short of it. With shrinkage alone it had learnt nothing after four minutes.

The prior's shape and the miss costs are constants that were chosen on these conversations. No table was.

## What could be taken out

Each part was removed in turn, in the simulator. Agents ran on four to nine seeds at 180 to 184 sessions, where about 9% of turns are late.
`returning` ran for eight minutes on two seeds, and then read about 19,200 tokens a request.

| Part | Without it | |
|---|---|---|
| Classes by the gaps between earlier uses | No change | Removed |
| A higher miss cost for blocks that need relays, and a cap of 13 on that of a head | No change | Removed |
| A stronger prior for classes than for all blocks | No change | Removed |
| Classes by the answer's length | 0.2 points more late turns on agents | Kept |
| Smoothing over neighbouring ages | No change on agents, and 6% more read on `returning` | Kept |
| Carrying a factor over to older ages | The same, and 4% more | Kept |

The last two seemed idle after five minutes of `returning`, and I had deleted them before a longer run showed their use.

## What went wrong

- **Censored blocks counted for half an age step.** Nearly all were evicted at a step's start, so its hazard
  was underestimated, which evicted the next ones there too. Heads meant to stay for 90 s went at 47 s.
- **A warm-up at raised paces makes every context equally recent.** Old heads then displaced the active
  sessions' tails, and 75% of the first 30 s were late. The cache's clock now runs ahead while blocks arrive faster
  than the store could bring them, and nothing is learnt from those blocks.
- **Dropping the bonus for reuse cost `working-set` 4% more reads,** which moved its median first token from
  55 to 240 ms, since half of its requests hit. Counts of uses are back as classes with a rising prior. A steeper one
  suits `working-set` better, but took agents from 10.4% to 11.4% late.
- **Pricing memory by the workers' eviction costs hurt compute-bound traffic.** `steady`'s cold requests went from
  1.36 to 1.74 s at p90, because dead tails look useful under the prior. The price now follows the share
  of requests that really wait for the store.

Each worker's own eviction cost was part of the score at 4998ff3. It filled empty workers first, but made no measurable
difference to a full fleet, and 2.5 times the weight was worse, so it is gone. A copy that a peer has taken is marked rather than
dropped, so that a hot prefix's next use restores it. A prior of 0.4 in place of 0.1 for those cost 0.5 points.

## Fair shares

An equal share reserved for every tenant on every worker would fill memory with idle tenants' old contexts. So
usefulness decides, until the tenant that needs room holds over a quarter of the worker and over an equal share.
It then evicts its own blocks rather than those of a tenant below an equal share, for an hour after
their last use. Five tenants that flood together can each stay under the quarter. Only the preference for
reused blocks holds against them.

## Fetching ahead on a guess

It was calculated and not built. A prefetch costs the link what a miss does, and at these loads a token of the
link is worth about 40 token-seconds of memory. So it pays only where a context is sure to stay away for
40 s and then to return, which is the 3% of turns with answers over 2,000 tokens. Everywhere else the
chance of a return only falls with age.

## The rule in 0.2.0

A worker's cache is a radix tree of runs of up to 64 blocks, and it evicts leaves. It learns while running how soon blocks
are used again, from their age, their number of uses and the length of the last answer. It evicts the run that is least likely to
save a wait. But a tenant that holds over a quarter of the cache, and more than an equal share, evicts its own blocks rather than those of a tenant with less than an equal share. Evicted runs go to the store, unless it has them.
