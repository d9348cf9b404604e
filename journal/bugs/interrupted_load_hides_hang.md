# An interrupted `load` calls a hung cluster within the limits (open)

**Found by** an independent test (by a model). The cause is inferred from what it does.

**How it shows.** The routers were frozen during a run, which was interrupted 12 s later. The report said "within the limits" and "0 failed", though 273 of 346 requests had got nothing.

**Cause.** An interruption leaves all open requests out of the figures, however long they have waited.

**Proposed fix,** not tried. Count an open request that has passed its deadline as failed.

**Test.** `test_an_interrupted_load_counts_the_requests_that_hung_past_their_deadline`, which is expected to fail.
