# A fleet whose bridges had also stood still refused another cell's model

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** Every process was paused for 3 s, as when a host is suspended. In the second after waking, a router gave 503s to 75 of 100 requests for a model that only another cell had.

**Cause.** [The earlier fix](woken_fleet_refuses_other_cells_model.md) took a cell for waking only if it had workers. A bridge that wakes tries its engine again for half a second, and its cell has none meanwhile.

**Fix.** A router remembers which models each cell served before the pause. For up to 2.5 s after waking, it holds its requests while a cell that it hears lacks one of those. A cell that was empty already holds nothing up. The case now answers 100 of 100.

**Test.** `test_another_cells_model_is_served_after_its_bridge_has_stood_still_too`.

**Cost.** Requests wait the whole 2.5 s if a cell has lost a model during the router's pause.
