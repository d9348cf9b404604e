# A stopping bridge lost its running answers

**Found by** an independent test (by a model).

**How it showed.** SIGTERM to a cell's last bridge dropped 3 of 4 unstreamed answers.

**Cause.** The first router took a cell with no open worker for one that could not finish.

**Fix.** Only the home hands an engine's request back, and never from an engine that reports progress.

**Test.** `test_a_cells_last_bridge_finishes_answers_that_no_other_cell_could_give`.

**Cost.** While any cell runs 0.2.0, the first router still decides.
