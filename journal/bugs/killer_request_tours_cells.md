# A request that crashed engines went from cell to cell

**Found by** an independent test (by a model).

**How it showed.** One request crashed all three engines of three cells, and four of six.

**Cause.** The count of failed engines stayed in the home. The first router left as soon as a cell had no workers, and the next began at none.

**Fix.** Only the home hands an engine's request back. It says how many engines the request may have broken, counting one that still has it, and keeps it if that makes two. The next cell goes on from that count.

**Test.** `test_a_request_that_kills_hosts_reaches_two_in_all_cells`.

**Cost.** A request that leaves a stalled engine for another cell counts as having broken it.

**What holds.** A lost router is not held against a request, so one that kills a router together with its engine can reach more.
