# Seats follow the pace that workers keep

## The problem

160 workers on one core, offered 45 agents' turns a second, answered about 29 a second, and only 2 to 4 of those on time. The door closed only once 100 workers were busy and most had under half of their pace, so a fleet settled at half of its pace.

## Options

These are single runs on a machine that was busy with builds, so the core's capacity varied between them.

| Design | Good answers a second at 45/s | Median stream's delay |
|---|--:|--:|
| As it was. The generator fell behind too | 2.8 | Seconds |
| Each worker grants no seat while its [slip](slow-workers.md) is over 5% | 3.6 | 1.2 s |
| **Each router limits its open answers by the median busy worker's slip** | **29.9**, of 33.9 answered | 0.2 s |

I expected the second to work, since most of a turn's CPU is spent as it begins. But all workers of a host close together, their measures take five seconds to fall, and then they all open together. A count of seats for each worker would not help, as 160 workers fill a core with one or two answers each.

A limit on open answers clocks itself: one begins as another ends. Each router keeps its own, as TCP connections do, so none needs to know how many others there are. A host that is slow by itself does not move the median, and is avoided by its price.
Refusals ended within seconds of the excess, and the next 15 s had a p90 of 0.44 s.

## The rule

Once a second, a router takes out of the reported slip what it remembers of earlier seconds. Without that, one shortage would be paid for four times.
Where answers share processors, a slip of *s* means that 1 − *s* of them fit, so that is the cut. No further cut is made until the last has taken effect. The limit then grows by 0.75%, 1.5% and so on, which stays near the edge at first and is soon out of the way.

The run above had cuts of at least a tenth, and took quiet tenants' reserve out of the limit each time. A second run of that rule, with the machine far busier, gave only 13.8 good answers a second. Its log showed three slips of 5 to 7% cutting the limit from 109 to 77. So a cut is now at least 5%, then 10% and 15%, and the reserve comes on top.
That gave 24.0 good answers a second of 34.0 answered, and 33 in its best half minute. The machine's other work varied too much for these three runs to rank the two rules, or to show 90% of the peak.

## A slip that answers do not cause

Refusing cures nothing if the hosts are paused, or their hypervisor withholds time. The kernel can tell those from a wait in its run queue, so only that much of the slip counts. A worker reads the count only while it is late.

Nor does it help if other programs have the CPU, and no worker can tell whose threads it waits for. So the router finds out: a slip that outlasts three cuts is allowed for, as the network's window allows for distance. That costs some seconds of refusals, once.
Past a slip of 55% it stops asking, since a fleet that is far past its capacity also gains little from the first cuts. One late second cuts nothing, and no limit is under 32.

## What is left

Engines have seats of their own, which bridges count, and report no slip. A bridge or an engine that is short of CPU therefore sets no limit.
