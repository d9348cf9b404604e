# Shedding outlasted a shortage because it began late

This goes on from [five attempts](bugs/shedding_outlasts_shortage.md) that had each tried to end it sooner.

## The problem

I copied the congested fault check into the simulator, with its traffic, hosts and three routers, and printed each router's line in every second. The commit 9fce8ce1 has that copy, and every trial below.
After a fivefold burst, a router held 1,400 requests for up to seven seconds **without finding an overload**. It served them all, so the fleet stayed full. There were three causes.

| Cause | Now |
|---|---|
| Each time that the window was shut to measure distance, the line's growth was forgotten. A flood opens the window, so that happened just as it began, and by the next measure the line had stopped growing | A stop excuses one second of work, which is what can gather in it |
| Once two routers shed, the third's line stood still at 170 requests, and so was no overload | Routers say that they shed. Another joins them if its own line holds half a second of work, and has kept a request for a second |
| The depth counted one router's line, at the workers' nominal pace, against the whole fleet. Three routers before workers at half pace saw a sixth of what waited | The line counts in the seconds that it takes at its own rate. One limit replaces two |

## What each part gains

These are simulated, on seeds 1 to 6, on which the constants were chosen. The limits are 3 s and 1 s.

| | Recovery from the burst | From workers at half pace | Refusals meanwhile, at p90 |
|---|---|---|---|
| Before | 6, 5, 9, 7, 7, 9 | 1, 5, 4, 2, 6, 4 | 0.5 to 3.1 s |
| The first two changes, measured only together | 2, 4, 4, 4, 9, 8 | 1, 3, 2, 2, 7, 5 | 0.5 to 2.3 s |
| **All three** | 2, 4, 4, 4, 9, 8 | 1, 6, 2, 2, 6, 5 | 0.5 s |

The next table is of real processes: `bench/run faults --congested 1.5 --load 0.76 --only ...`, old and new in turn, each on eight cores of a quiet machine. **In the new build's third run the host withheld nearly half of the CPU,** and clients were up to 1.6 s late.

| | Before | After |
|---|---|---|
| Recovery from the burst | 8, 10, 9 | 4, 5, 11 |
| From a dip of 20 s at the workers | 10, 12 or more, 9 | 7, 5, 2 |
| From starved workers | 7, 4, 7 | 6, 6, 12 or more |
| Refusals at p90 in that dip | 1.7, 3.3, 2.5 | 1.7, 0.9, 0.7 |
| While workers starved | 3.0, 2.3, 3.0 | 0.4, 0.4, 0.6 |
| Carried in a dip at the routers, against a limit of 0.8 | 0.78, 0.74, 0.78 | 0.74, 0.77, 0.75 |

That run also refused 33 requests while there was room. The simulator's 45 cases of overload, room and floods held 27 before and after.

The whole check then ran once, on five cores of a busy machine. Twelve of its thirteen recoveries kept the limit, with 3 s for the burst and 2 s for starved workers.
It still failed: the long dip at the workers took 12 s or more, five requests were refused with room at its end, and refusals took 2.5 s at p90 while workers starved.

**A regression on the way.** A stall of all links for 3 s leaves a deep line, and nothing has lately been served, so 56 requests were shed at a light load. Growth is therefore still forgotten after a cut.

## What did not help

I expected a grant of compute, like [that of links](link-grants.md), to be the cure. Before the changes above it made the burst worse, because it moved the backlog to a door that did not shed.

| Trial, on top of those changes | Burst | Half pace |
|---|---|---|
| A worker takes a short job only while it has under 0.25 s of them | 2, 4, 3, 5, 3, 8 | 1, 3, 4, 1, 4, 5 |
| Under 0.35 s, and all that has been held for 0.75 s is shed | 2, 4, 3, 4, 3, 7 | 1, 2, 4, 1, 6, 5, with refusals of up to 2.5 s |
| The line keeps half as much | 3, 4, 8, 9, 3, 9 | 0, 2, 1, 2, 6, 5 |
| The window aims for 0.15 s | 2, 4, 9, 10, 4, 2 | 1, 3, 4, 2, 4, 4 |
| Distance falls as soon as pings are quicker | 2, 4, 4, 4, 3, 9 | 1, 3, 2, 2, 6, 4 |
| The fleet counts as full for 1 s, not 8 | 2, 4, 9, 4, 3, 8 | 1, 3, 2, 2, 6, 5 |

None stands out of the noise, so none was kept.

## Why 3 s is still missed

- **The backlog.** The check leaves 29% of the compute spare, so three seconds drain 0.9 s of work. As a burst ends, workers have about 0.8 s and the line as much again. One cold prompt takes 2 s, and a worker that has begun it keeps it.
- **Refused cold prompts come back.** The check counts them as seen, so their 2 s of compute are extra wait, against a limit of 3 s at p99.
- **Chance.** With no shortage at all, two simulated seeds of twelve miss the limits within 12 s, when several cold prompts come together. The check watches thirteen such spans. Most of the eights and nines above are a lone bad second after several good ones.
