# Moving a job after it is placed

## The problem

Large fleets sustain 94 to 98% of the ceiling, but Mooncake's trace only 82%, and fleets of 4 to 8 about 85 to 90%. A job is
placed once. I guessed that long jobs waited behind each other while another lane came free, and that moving them would
approach one queue for the whole fleet.

## What is possible at all

A throwaway model gave 16 lanes one queue, free migration and free copies, on Mooncake's never-seen tokens. The limits are
0.5 s at p90 and 3 s at p99, and no wait may pass 10 s.

| Share of the ceiling | Shortest first: p90, p99, longest | With our ageing | First come, first served |
|---|---|---|---|
| 82% | 0.04, 1.2, **28** | 0.06, 2.1, 8.9 | **0.65**, 2.3, 3.1 |
| 88% | 0.06, 1.9, **46** | 0.16, **3.7**, 9.5 | **2.3**, **4.5**, 4.9 |
| 91% | 0.07, 2.5, **58** | **1.5**, **4.9**, **10.6** | **3.1**, **5.8**, 6.3 |

Only starving the longest prompts for a minute reaches 90%, and the ten-second promise forbids that. Of these orders, the best that
keeps it holds about 85%. The product has 2.5 s at p99 at 82%, so it is within about three points of that ideal. The trace's
busiest 5 s offer one and a half times the fleet, and no router can change that.

## What was built

Commit e43c05c, in the simulator only. A long job already asks its router for a better plan. It also said how much work was ahead of it,
every 160 ms, and the router placed it again if another worker would finish it `MOVE` seconds sooner, copy included.

Minutes that held, over several seeds and loads around each limit:

| | Steady, 24 workers | Agents, 24 | Three bursts, 24 | Steady, 8 | Steady, 4 | Mooncake at 27/s, p99 |
|---|--:|--:|--:|--:|--:|--:|
| No moves | 14 of 24 | 9 of 24 | 15 of 36 | 46 of 64 | 53 of 64 | 3.18 s |
| For a gain of 0.1 s | 14 | 9 | 16 | 46 | 53 | 3.15 s |
| 0.3 s | 14 | 8 | 14 | 46 | 54 | 3.06 s |
| 0.7 s | 13 | 8 | 14 | 46 | 54 | 3.06 s |

Nothing. Near the limit no lane is free to move to: short jobs already flow to any lane without long work, and that is the
balancing. It was left out.

The same commit reads the score's weights and the ageing from variables. Eighteen settings, half of them on fresh seeds, moved
no workload's mean margin by more than 0.07 in our favour, and each gain had a loss elsewhere. The constants stay as they were.

## What limits a small fleet

Mostly the rule that 98% of the work is done within the minute. On 7 workers, 2% is four cold prompts, so a minute can fail at 77%
and the next hold at 88%.

In the full profile the CPU mattered too. The pace allows 133 ns for a round of PBKDF2, and two libraries both took 101, which put
workers at 75 to 100% of a core. Calling SHA-256's compression function directly takes 87 ns, against 80 for the two compressions
alone. Every round is still computed, and the pace is unchanged.
