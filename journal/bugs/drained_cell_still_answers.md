# A drained cell still answered

**Found by** an independent test (by a model).

**How it showed.** `cell drain` succeeded, and the cell went on answering for a model that no other had.

**Cause.** The command checked only that some other cell was live.

**Fix.** It drains what it can, and then fails with the names, versions, windows and tenants' engines that only this cell has.

**Test.** `test_a_drain_fails_while_only_that_cell_serves_a_model`.

**Cost.** None.
