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

**Open.** No fix has been tried. The first router needs a timer of its own, which must not end an answer that the home has just begun. The refusals with room have not been traced. At 80%, two cells lack room for the whole load.

**Test.** `test_a_request_is_refused_in_time_if_its_home_falls_silent_near_its_deadline`, which is expected to fail.
