# A canary that starts in a second cell changes its sessions

**Found by** an independent test (by a model).

**How it showed.** Cells a and b had v1, b had v2, and the shares were 70 and 30. Starting v2 in a too moved 60 of 100 sessions to the other version. 0.2.0 moved none.

**Cause.** `deal_beside` takes the lots of the first cell by name that runs every version with a share. Each cell deals from its own history, so the fleet's lots change when another becomes that cell.

**Open.** The lots belong with the shares in the ledger that cells exchange, which would also cure `canaries_in_different_cells_trade_sessions`. That has not been tried. If each cell used its own lots, a session's version would depend on its router.

**Test.** `test_a_canary_that_starts_in_a_second_cell_keeps_its_sessions`, which is expected to fail.
