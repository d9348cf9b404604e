# Explaining a slow request afterwards

A line of the request log said `first_token_ms: 7431` and no more. Spans had the stages, but only for those who had run a collector beforehand.

The object that times stages for spans now exists whenever there is a log or an exporter, and feeds both. A second set of timers in the tally would have been
cheaper to add, and could have disagreed with the spans. A line has each stage's sum and at most eight choices, so its size has a bound however often the request is retried.

The reason is read off the route: what the chosen worker held against the best holder. Every candidate's score would say more, but needs an allocation in each decision and has no bound.
So the line does not say *why* a holder was passed over, nor divide a worker's time into queue and compute. It gives the work that the router expected, and the rest is mostly queue.

## Cost

A router's CPU-µs for a 64-token completion. There were 6,000 a run over four connections, on a busy shared machine, with the `quick` profile. Each figure has eight runs, in turn.

| | Before: median, range | After |
|---|---|---|
| No log | 252, 228 to 297 | 263, 229 to 304 |
| With a log | 352, 321 to 393 | 355, 345 to 394 |
| Bytes a line | 385 | 601 |

The differences are within the noise, which would hide one of 10%. Without a log, a request gains only a few comparisons for each job.
A first comparison, with an older commit and three runs, had the new build worse in each by 8 to 32 µs. That is why it was repeated against the parent.
