# Fairness by a label from the router

[Seats for quiet tenants](seats.md) continues this, and has changed when a label counts.

## The problem

[Debts at each worker](scheduler.md) protected a quiet tenant from one flood. Beside five busy tenants its hits waited 4 s, since none of them
looked like a flood at any one worker, and their cold prompts aged ahead of everything. Fairness was written six times. A hot prefix
also fell off a cliff at 97% of the ceiling.

## Options on paper

| Option | Why not |
|---|---|
| Weighted fair queueing at each worker | Beside fifty busy tenants a 28 ms hit takes fifty times that |
| Usage at each worker | A quiet tenant's sessions stay on one worker, where it has 7% and each busy tenant 2% |
| Flag tenants whose requests all wait | That flags the victims, and not a closed loop that never waits |
| **The router labels each job, as in core-stateless fair queueing** | Routers see different parts of the traffic, so weights are exact only if tenants spread alike |

Service alone does not tell a quiet tenant from fifty busy ones. What does is that a busy tenant always has something waiting, so that is the larger part of the label.

## When a label counts

These are simulated on 24 workers. *Margin* is a minute's worst condition over its limit, so under 1 passes. The crowd peaks at 110 to 115% of the fleet, on five seeds.

| Rule | Crowd: margins | Agents at 93%: p90 |
|---|---|--:|
| 4998ff3 | 1.6, over 9, 1.0, over 9, 2.2 | 0.41 s |
| No fairness, only shortest first with ageing | 0.95, 2.8, 0.94, 1.1, 1.0 | |
| Any overdue job passes a tenant with more usage | The largest tenant's requests starve: 15 to 362 refused | 0.54 s |
| Long jobs pass only a tenant that waits 5 times its service | 0.8, over 9, 1.0, 3.4, 1.7 | 0.50 s |
| **The same at 20 times for short jobs, and hits pass long jobs at twice the usage** | 0.8, 2.7, 0.8, 1.0, 1.0 | 0.44 s |

As last time, whoever goes second on a full worker bears the whole queue. A crowd's hits must stay ahead of others' cold prompts until they really are a flood.
At 20 times, three of five fresh crowds held, and one of the others was called backlogged and lost 1,095 requests. At 40 times, three of five further seeds held, where the target was four. One of the two that missed peaked at 117%.

Weights needed two corrections. A label is fixed when its job is sent, so a starved tenant kept a stale, high one, and a weight of 3 gave 5.7 times the service. Labels now
decay while their jobs wait. With a memory of 2 s, one cold prompt was as large as the whole signal, and the ratio was 1.5 to 2.2. With 8 s it is 3.0 for short jobs and 2.5 to 3.1
for long ones on one worker. That is less exact than the debts were, and the unit test's lower bound went from 2.6 to 2.4. Tenants that hardly queue are not ordered by weight at all.

A closed loop of long prompts, four for each worker, waits only four times its service. It was not called backlogged, and 41 requests of the largest ordinary tenant were shed.
A tenant with a third of its long jobs at the door now is at once.

## Memory and seats

The dynamic threshold leaves `1 / (1 + 12 n)` free beside `n` tenants, which beside five is less than one context of 97,000 tokens. A fixed thirteenth is now closed to tenants that hold
much for long. A known gap: on engines, fifty tenants that each hold one or two seats look no heavier than a quiet tenant whose requests are waiting for one.

## One score

The hot prefix's cliff was turns that changed worker for a tiny gain, and were then hidden from their session's next turn. A move now pays the new worker's short queue four times. At 98% of the
ceiling that held five fresh seeds of five, with a p90 of 0.11 s, where 4998ff3 held none of three. Doubling the price of holding up a long job, and halving its cap, won back the cold prompts' waits.
It costs about 15% more copying on agents' traffic.

I assumed that engines could take every term of the stand-ins' score. With the two that make way for long jobs, sessions left engines that cannot copy, and 85% of requests were answered after a flood.
Without them it was 99%, as at 4998ff3, so they apply to stand-ins only. The price of eviction changed nothing that I could measure, and is gone.

## What was left open

The gap on engines remained: beside fifty tenants that fill the seats, the quiet one lost 47 to 58%. `is_heavy` weighed requests by their age, waiting included, so a tenant
that waited became heavy and then waited longer. [Seats](seats.md) have since been counted from the first token.

Beside one flood, the quiet tenant's p90 went from 8 to 41 ms to 11 to 83 ms. With a context of 97,000 tokens its median is 41 to 46 ms beside most floods and 12 ms beside huge prompts.
So round a figure suggests a timer rather than a queue, and I have not looked for it.
