# Forgetting an engine forgot its namesake in another cell

**Found by** an independent test (by a model).

**How it showed.** Two cells each had a stopped `bridge-0` with a one-tenant engine. After `node forget` in one, a purge of the other's tenant exited with 0, and that tenant later hit 304 of 320 tokens. `cell forget` left a cell's engines blocking purges.

**Cause.** The list of engines that cannot forget had no cells.

**Fix.** A bridge lists its engine with the number of its run, and the router to which that run is linked adds the cell. Both commands go by it, and a purge's error names it.

**Test.** `test_an_engine_is_forgotten_only_in_its_own_cell_or_with_that`.

**Cost.** Two fields for each listed engine.

**Later.** The router added the cell only at its next chore, so any cell could forget a bridge that was lost before that. It now does so as it reads the entry. This was found by reading. Its test is `an_engine_gets_its_cell_though_its_bridge_is_lost_before_the_next_chore`.
