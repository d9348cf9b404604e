# A log that nobody read stopped a router

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A router's standard error was a pipe whose reader had stalled. After one edit of the tenants file every request hung, and after a worker's death
every request got 503 beside an idle worker. `/live` and `/ready` said 200 throughout.

**Cause.** Each line was a blocking write on whichever thread logged it, such as the one that accepts clients. Every role did the same.

**Fix.** `tracing-appender` passes lines to one thread through a queue of 4,096. Past that they are dropped, and the log says how many once it flows again.

The first form of this fix hung at exit, as a second independent test (by a model) found. With the queue full, the library's guard says so with `println!`,
which blocks if standard output has the same stalled reader. The last lines are now written by another thread, for which the process waits 2 s.

**Test.** `test_a_router_whose_log_nobody_reads_still_stops` and `test_a_router_whose_log_nobody_reads_serves_on_and_then_says_what_it_dropped`.

**Cost.** A thread in each process. A node that is killed or aborts can lose the lines of its last moment, though not a panic's own message.
The request log is a separate file, and is not affected.
