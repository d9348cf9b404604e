# A canary that starts in a second cell changes its sessions

**Found by** an independent test (by a model).

**How it showed.** Cells a and b had v1, b had v2, and the shares were 70 and 30. Starting v2 in a too moved 60 of 100 sessions to the other version. 0.2.0 moved none.

**Cause.** `deal_beside` takes the lots of the first cell by name that runs every version with a share. Each cell deals from its own history, so the fleet's lots change when another becomes that cell.

If no cell ran them all, lots were dealt afresh each time, so that raising one canary moved another's sessions (`canaries_in_different_cells_trade_sessions`).

**Fix.** The fleet's lots are kept beside the shares, in the ledger that cells exchange, and each change deals on from them. A router records them only while it hears from every cell, since parted cells would undo each other's.
The oldest record wins, so a new cell cannot replace the fleet's with its own. The first cell's lots are now only the start, which keeps sessions in place through an upgrade.

**Tests.** `test_a_canary_that_starts_in_a_second_cell_keeps_its_sessions` and `test_raising_one_cells_canary_leaves_another_cells_its_sessions`.

**Cost.** A new field of the ledger. While a cell is lost, each change deals on from the last record, so a second change may move sessions that the first one added.
