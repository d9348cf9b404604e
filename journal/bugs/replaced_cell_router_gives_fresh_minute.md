# A replaced router gave a fresh minute

**Found by** an independent test (by a model).

**How it showed.** With a limit of 20, 40 were answered in a minute, after a cell's only router lost its folder.

**Cause.** The new router's total of 0 replaced the old one's in other cells.

**Fix.** Other cells hand a router its own cell's seconds back when it links, before it serves.

**Test.** `test_a_cell_whose_only_router_loses_its_folder_gives_no_fresh_minute`.

**Cost.** Routers keep other cells' last minute in memory.

**What holds.** The last second before the router stopped may not have been told.
