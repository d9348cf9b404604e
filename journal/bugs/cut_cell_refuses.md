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

**Open.** None of these has been traced. The late refusal may come from crediting a request's computing in both of its cells. At 80%, two cells lack room for the whole load.

**Test.** Only the fault check shows it.
