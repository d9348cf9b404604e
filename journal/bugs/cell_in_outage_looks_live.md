# A cell in an outage looked live

**Found by** an independent test (by a model).

**How it showed.** Other cells' pages said healthy while one timed out most of its requests, and `quillpath_health` stayed 0 with cells lost.

**Cause.** Cells did not tell each other their health, and lost cells were added only to `/status`.

**Fix.** A cell's pulse says whether it has an outage, and the one verdict on health takes in the other cells.

**Test.** `test_a_cell_that_is_lost_or_has_an_outage_shows_in_the_health_of_the_others`.

**Cost.** A router in a cell judges its health at every sample, and not only when asked.
