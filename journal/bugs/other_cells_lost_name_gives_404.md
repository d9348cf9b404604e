# Another cell's lost name got 404

**Found by** an independent test (by a model).

**How it showed.** When an adapter's only bridge died, its own cell answered 503 and the others 404. So did a router that restarted while the model's cell was lost.

**Cause.** Cells told each other only the names that had workers, and kept those in memory.

**Fix.** They tell every name. A router saves them in `cells.json`, and passes on those of lost cells.

**Test.** `test_an_adapter_whose_bridge_has_died_in_another_cell_is_worth_a_retry`.

**Cost.** `cells.json` is written when another cell's engines change.
