# Requests are refused with room around a cell's loss

**Found by** `bench/run faults --cells`.

**How it shows.** These runs used a development build on a busy machine. No answer was wrong.

| Load | Refused with room | Other breaches |
|---|---|---|
| 50% | 0 | None |
| 50% | 0 | A store's blocks were credited late, twice |
| 50% | 1, with a cell paused | The same, four times |
| 50% | 8, with a cell paused | An unstreamed refusal took 10.07 s |
| 80% | 1,303 of 34,978 | Late credit, once |

**Cause of a late refusal.** Only the home times a request. If it falls silent in the last 2 s before the deadline, the first router notices after the ten seconds.

**Tried, and taken out.** In a request's last second, its home said ten times a second that it still had it. The first router refused it 0.4 s past the deadline if the home had been silent that long, unless some of its time had lately been its own. That was in time in 18 of 20 runs on an overloaded machine. The other two took 10.5 and 10.9 s, and were not traced. A router's own stall may have passed for the request's own time.

**Test.** `test_a_request_is_refused_in_time_if_its_home_falls_silent_near_its_deadline`, which is expected to fail.

**Open: the refusals.** One cause [is fixed](moved_request_aged_by_homes_pause.md). No other fix has been tried, and only the benchmark shows them. Two later runs, on a release build and a busy machine, refused none at 50% and 1,320 of 35,844 at 80%. With a cell killed, paused or drained, the two others are offered 120% of what they sustain, so those refusals are not with room. [Four later runs](cell_fault_runs.md) at 50% refused three, which are traced there.

**The late credit** came once more at 50%, and was not late. Both of a cell's routers had credited the store, ceased to for 0.3 s or more, and did so again, all between two of the checker's looks at that store. It may have evicted the blocks and been sent a new copy. That is unconfirmed.
