# A fleet that woke from a pause refused another cell's model

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** All routers were paused for 3 s. As they woke, a cell gave 503s for a model that only others had, and a drained cell answered.

**Cause.** [An earlier fix](woken_fleet_uses_drained_cell.md) held requests only until some cell that was not drained took them, whatever its models.

**Fix.** For up to 2.5 s after it wakes, a router also holds its requests while any cell that it hears has workers and takes no requests yet.

**Test.** `test_another_cells_model_is_served_after_all_routers_have_stood_still`.

**Cost.** A short wait after a pause. It lasts the whole 2.5 s if all of some cell's routers are stopping.
