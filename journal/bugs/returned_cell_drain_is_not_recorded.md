# A returned cell's drain is not recorded (open)

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it shows.** A drained cell is stopped and forgotten. It returns drained, but goes live with no order once its router loses its folder.

**Cause.** Forgetting a cell clears its order in the ledger, with a date after the drain's. So the drain that the cell brings back looks outdated, and is not recorded again.

**Open.** No fix has been tried. `test_the_drain_of_a_forgotten_cell_that_returned_outlasts_its_routers_folder` is expected to fail.
