# A waiting backlog filled a router's core

**Found by** an independent test of 0.3.0 (by a model).

**How it showed.** A few thousand batch requests with `max_wait_s = 600` used a whole core while they waited, and delayed other tenants' tokens.

**Cause.** Each request at the door searched for a worker every 50 to 250 ms, wherever it stood in line.

**Fix.** A new request that may wait for longer than usual pauses for 2 ms for each of its own tenant's requests before it, but never for [over 3 s](backlog_sleeps_after_room_has_come.md), or over a quarter of the time that it has left. The front of each tenant's line searches as before, and a call still wakes any request at once.

Letting only a fixed number search would have tied a router's rate of placing to that number, and would have hidden a request that needs other workers than those before it.

These are three runs of each build in turn, with 5,700 prompts of 4,000 tokens at the door and four workers. They were debug builds on a busy machine.

| | Before | After |
|---|--:|--:|
| The router's cores | 0.75 to 1.19 | 0.24 to 0.28 |
| Answers a second | 15.0 to 15.2 | 15.2 |

**Cost.** If room comes for a whole backlog at once, each router lets in at least 500 of a tenant's requests a second and all within 3 s, where it used to let in all within 0.25 s. The benchmarks of overload and fairness were not run again.

**Test.** `a_backlog_leaves_the_searching_to_its_front`.
