# Requests are blamed for a cell whose bridges die in turn

**Found by** an independent test (by a model).

**How it showed.** Three bridges were killed 0.3 s apart, beside an idle cell. Of 18 harmless requests, 7 got a 502. 0.2.0 answered all.

**Cause.** A request moves to the next doomed bridge, and two lost links count as two engines that it may have broken. Since the fix of `killer_request_tours_cells`, that count holds in all cells, as it does in one.

**Open.** A loss that takes several requests is weak evidence against each, so they could try a third engine one at a time. But a request that does kill engines would then break three. That has not been tried. The earlier fix stays, since without it one request can bring down every cell.

**Test.** `test_requests_outlive_a_cell_whose_bridges_die_one_after_another`, which is expected to fail.
