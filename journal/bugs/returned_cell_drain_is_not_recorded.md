# A returned cell's drain was not recorded

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** A drained cell was stopped and forgotten. It returned drained, but went live with no order once its router lost its folder.

**Cause.** Forgetting a cell clears its order in the ledger, with a date after the drain's. So the drain that the cell brought back looked outdated, and was not recorded again.

**Fix.** A router that follows a drain records it over a cleared order. Forgetting is now dated just after the order that it clears, and not by the clock. Otherwise a router with an old folder could undo a fill that the forgetting router had missed.

**Tests.** `test_the_drain_of_a_forgotten_cell_that_returned_outlasts_its_routers_folder`, and one in `crates/core/src/ledger/members.rs`.

**Cost.** Forgetting clears only the drain that its router has heard of. If another router knows of a later one, a new cell of that name starts drained, and needs `cell fill`.
