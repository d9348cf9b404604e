# A cut link doubled a limit

**Found by** an independent test (by a model).

**How it showed.** Two cells that reached each other only through a third answered 78 requests against a limit of 40.

**Cause.** Requests took the detour, and counts did not.

**Fix.** A router names the cells that it has no link to, and those that it asks pass on their counts.

**Test.** `test_cells_that_reach_each_other_only_through_a_third_share_one_limit`.

**Cost.** While a link is cut, every request of a tenant with limits waits for a round trip to the other cells.
