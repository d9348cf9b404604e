# A node that was paused as it started hung every other start

**Found by** an independent test (by a model). Our fix for [namesakes that start at once](namesakes_start_into_one_folder.md) caused it.

**How it showed.** A node without `--data` was paused within its first 8 ms. Every other such node of that user then waited with an empty log, and ignored SIGTERM.

**Cause.** The wait for a turn had no end, and it comes after a node has taken over its signals and before it heeds them.

**Fix.** A node waits for up to 30 s. It then exits, and its error names the cause. It does not go on without its turn, since it might share a folder.

**Test.** `the_wait_for_a_paused_nodes_turn_ends`. Beside a lock that was held by hand, a router still ran after 40 s before the fix, and now exits after 30 s.

**Cost.** A signal can still wait for those 30 s, and a waiting node's own pause counts against them.
