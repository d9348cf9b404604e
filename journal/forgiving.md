# Forgiving a quiet tenant one cold prompt

This goes on from [the line's order](order.md).

## The problem

Beside fifty floods of turns on four real workers, a tenant at half of its share had 5% of its requests refused. Each flood's usage at a router is about 0.6 s, and one cold prompt is 1.3 s.
So that tenant went last for about ten seconds after each cold prompt, both in the line and at the workers.

## What was built

A tenant with a minor part in a crowded line was already never shed. It is now also forgiven what the usual usage lacks of 3 s, in its place and in its label. Where shares are larger than a cold prompt, nothing changes.

| Design | Result |
|---|---|
| Count refused work as usage | Not built. Among 600 tenants, one that retries would fall ever further behind those that have not tried yet |
| Forgive any minor tenant 3 s | Four simulated floods on three seeds held in 11 runs of 12, against 6. But closed loops with weights of 3:1 fell from 2.7 to 2.5 on average |
| The same, only in an overload | Five floods of turns refused again as they began |
| The same, with shed work counted four times | 14 runs of 24 held, against 18 |
| Forgive 3 s in an overload, or in a line of 24 | The simulated weights held. On real processes, a tenant with half of the weight got 40% beside four with one request each, against 48% |
| **The same, less the usual usage** | It got 48% in 27 runs, and 44% at least |

I took the simulator's eight cases of weights to cover them, but none has several tenants with one request each. An end-to-end test found that loss.

On seeds 31 to 33, which nothing was tuned to, the last design held 78 of 87 simulated runs of floods and weights, against 74 before. The fifth held 81, but at the cost of weights. Both include the next change.

## One allowance for all

An independent test (by a model) found that small tenants' allowances added up. On two real workers, a tenant with half of the weight and 100 connections got 7% beside 20 tenants with one each, and 8% beside 40 that paced themselves. It had got 50% before any was forgiven.
A router now takes what other tenants have lately had under forgiveness off the allowance. That tenant gets 48 to 49% beside 10 to 60 others. Several quiet tenants with cold prompts at once are forgiven less.

## A flood's first huge prompt

A request adds no more to its label than the usage of those that its router has lately served. A router that had served only a quiet tenant therefore labelled a flood's prompt of 13 s as 0.75, and it passed another tenant's at 4.
The median worker's queue now raises that bound, since somebody has been charged for that work.

With the fifth design above, lone long prompts beside such floods were refused once in 400 simulated runs, against 5 times. On fresh seeds it was 7 times in 800, against 15.
Beside one or five floods of huge prompts, 13 runs of 16 held, against 9 with that design alone. Raising the bound by the tenant's own unserved work gave 12.

## On real processes

[The table](results/fairness.md) is of the fifth design, on seed 7101, and on 7102 and 7103 where there are more. Its row for pinned memory is of 41f27eb5.
The two builds were meant to alternate, but my script ran the new one in both places. 92908b1b was then run alone, on another machine of the same kind.

Two kinds of overload in six went on refusing for over 5 s: editors at 120% for 6 and 21 s, and agents at 500% for 5 and 6 s.

Six overloads from 1 and 600 tenants ran on six cores beside up to 24 other clusters, and all missed. No turn was refused, but turns waited 0.7 to 2.4 s at p90, answers used 74 to 90% of the compute, and refusals went on for up to 30 s.
The cores are the likely cause, and they were not run again. Cold restarts from 1 and 600 tenants held there.

Two figures are worse than 92908b1b's, and neither was traced: a quiet tenant's wait beside a closed loop of tiny prompts, and cold prompts' waits at 94% of the ceiling and more.

## Shedding on saturated cores

An independent test (by a model) had seen one router of two shed 30% for 17 s after a worker's death, and the links' window was suspected.
Twelve workers and two routers shared one core with three to six busy loops, and a worker was killed. Four runs shed 11 to 38%, before the death as well as after, and for up to 6 s at one router alone.

No refusal was for `congestion`. They were for `tokenising`, which is the line for a router's CPU. In the run where it was measured, each router's thread ran for 9% of the time and waited for the core for 89%.
So the shortage was real, and nothing was changed. The 17 s at one router were not reproduced.

## A test that holds by luck

`a_fleet_that_has_lost_half_of_its_pace_refuses_at_once` holds on its three seeds. On 16 of seeds 1 to 30, refusals take over 1 s at p90, and at worst 2 s, both before and after this work.
