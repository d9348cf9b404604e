# A restart renews what was spent in a cell that has gone (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A person spent a day's 10 requests in a cell that was then stopped and forgotten. After a rolling restart of the other cell, they got 10 more.

**Cause.** `Shares::minutes` is only in memory, and a router hears of a cell's usage only from that cell.

**Proposed fix,** not tried. Save other cells' usage too, and pass it to a router that starts.

**Test.** `test_a_restart_renews_nothing_that_was_spent_in_a_cell_that_has_gone`, which is expected to fail.
