# Seats for quiet tenants

## The problem

With [labels](standing.md), fifty tenants that filled two engines' seats had a quiet one refused for 47 to 80 of its 68 to 84 requests. A tenant that waited counted as heavy, and so waited longer.
On stand-ins its p90 beside a closed loop of long prompts was 1.1 to 2.4 s. [The page of results](results/fairness.md) has the figures after this change.

## Engines

These are single runs beside fifty tenants, on six pinned cores of a shared machine. Waits are the quiet tenant's.

| Change | What it showed |
|---|---|
| Count seats from the first token, and keep a thirteenth free | Refusals beside full seats fell from 75 and 76 of 84 to 4 and 0 |
| Keep them on any shared engine | A reserve that waited to see a quiet tenant was missing on the engine that it moved to, where it waited 4 s |
| Take a request back only if it is barred from a seat | Beside tiny prompts the quiet tenant's answers were the longest, and it lost 49 of 84 requests. With this and the next change it lost none |
| At most 20 tiny turns | p50 fell from 245 to 97 ms, and the flood's rate from 0.89 to 0.75 of the pace. With 12 it was 0.65, and no quicker |
| Short slices while several cold prompts wait | p50 beside long prompts fell from 2.1 to 2.3 s to 0.13 to 0.35 s. Prompts that came before any hit had gone whole |
| Leave room when the limit on waiting answers falls | The quiet tenant was sent away to compute its context again. Beside one tenant p90 fell from 4.1 to 0.2 s |

I took the last fault for a bad guess at the wait for a seat, and then for newcomers that took the reserve. A log of the candidates showed the cause at once.

Still open: under a flood of long prompts the bridge learns a latency of 80 ms for an engine that has 9, and so cuts slices three times too long.
An engine with 32 seats has a reserve of two, which one quiet tenant's bursts overflow. A p90 of 100 ms would need steps so short that the engine loses about a quarter of its rate.

## The order and the score

These are simulated on 24 workers, as medians of six seeds.

| | Before | After |
|---|--:|--:|
| Steady at 95%: extra wait at p90 and p99 | 99 and 895 ms | 68 and 590 ms |
| Agents at 93%: first token at p50, and extra wait at p90 | 119 and 348 ms | 109 and 356 ms |
| Crowd at 112%: minutes held, and refusals in the two others | 4; 3,317 and 1,226 | 4; 295 and 16 |
| Hot prefix at 98%: minutes held, and tokens copied a request | 6; 225 | 6; 422 |

The crowd's gain comes from sending a turn to the worker at which its session's last turn is queued. Without that, those refusals were 2,455 and 1,164.
A weight of 3 gives at least 2.6 times the service again. Endless answers on one prefix pin 91% of the fleet's memory before the first refusal, against 92% at 4998ff3, and just as evenly.

## Terms that seem to do nothing

Taken out one at a time, these moved nothing beyond the noise on five seeds: the cap on overtaken work, later ageing for the longest jobs, the square in a job's slack, the constant in
`is_far_below`, and leaving copying out of a job's wait. I took all five out, rounded two factors of the score, and let a light tenant's cold prompt pass one of twice its length.
That build's one short fault run refused 19 requests while there was room, with a store and a worker paused and the other store draining. The cause turned out to be [the door's rule](door.md#telling-an-overload-from-a-burst), but the terms stayed, since the product had been checked with them.

## How soon a cold prompt ages

On real processes `invalidation` missed the limit of 3 s on cold prompts by 0.03 and 0.08 s, in minutes that 4998ff3 held. Ageing them sooner only moves the wait to the hits.
These are ten simulated seeds at 620 requests a second. The first row was kept.

| Ageing begins after, and takes | Minutes held | Cold prompts' p90, mean | Everyone's p99, median |
|---|--:|--:|--:|
| **1 s or half the job's length, and 2 s** | 8 | 2.73 s | 1.22 s |
| 0.5 s or a quarter of it, and 2 s | 8 | 2.71 s | 1.60 s |
| 1 s, and 1 s | 7 | 2.53 s | 1.94 s |
| 0.5 s, and 1 s | 6 | 2.57 s | 2.44 s |
| 2 s or half the job's length, and 3 s | 6 | 3.13 s | 0.73 s |
