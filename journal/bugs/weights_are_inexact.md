# Weights do not hold between short jobs and ones that take seconds

**Found by** an earlier check of the promises (by a model), in simulation.

**How it showed.** Two closed loops of eight connections share one simulated worker, with weights of 1 and 3. With jobs of
equal length, from 0.3 to 2 s, they are served 1 to 2.3 or more. With jobs of 0.1 s against 2 s, the long ones get ten to
eighteen times as much, whichever tenant has the weight. It has not been repeated on real nodes.

**Cause.** By the code: a long job that has aged gives way only to a backlogged tenant or to a far lighter one. Short jobs
count as backlogged from 40 times their service, and waiting for one long job is only 20.

**Fix.** Open, and untried. The same rule keeps a fleet's largest tenant from starving on one worker, so it needs another
order at the workers.

**Test.** `weights_hold_between_short_jobs_and_ones_that_take_seconds` in `scheduler/tests.rs` is expected to fail.
