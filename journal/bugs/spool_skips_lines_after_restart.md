# Lines that came just after a restart never reached the spool

**Found by** an independent test (by a model).

**How it showed.** With the log's disk full, ten requests ended while the router searched the log for its spooled lines. The next stop lost all ten.

**Cause.** Once the search was over, every line in memory was taken to be in the spool.

**Fix.** The search has its own thread, so new lines are spooled meanwhile. When it ends, the spool is written anew with all that waits.

**Test.** `test_lines_that_come_while_the_spool_is_restored_are_spooled_too`.

**Cost.** One more copy of the spool at such a start.
