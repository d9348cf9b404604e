# A version that had been stopped moved the sessions of the next

**Found by** an independent test of clients' records (by a model).

**How it showed.** A version with 60% was stopped, and one with 50% started. When the first was withdrawn, half of the second's sessions changed weights.

**Cause.** Versions that had gone counted towards the hundred lots, and none are dealt if the shares pass that.

**Fix.** Those that have gone keep only what the others leave. Shares that passed 100 while all were up stay undealt, or each restart would move sessions.

**Test.** `test_a_version_that_was_stopped_takes_nothing_from_the_next`.

**Cost.** None.
