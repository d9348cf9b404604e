# A prune left what only another cell held

**Found by** an independent test (by a model).

**How it showed.** A deleted tenant had used only cell b. `tenant prune --yes` at cell a said that there was nothing to prune, and b's store kept all 256 blocks.

**Cause.** The router asked only the stores that were linked to it.

**Fix.** It asks every cell, and each answers by its own tenants file, so a tenant that only that cell lists is not offered. A cell or store on the [list of members](purge_lost_with_every_ledger.md) that does not answer fails the command.

**Test.** `test_a_prune_reaches_every_cell_and_spares_what_that_cell_lists` in `tests/clusters/test_members.py`.

**Cost.** One new message. A prune fails while a store is down, or a cell still runs 0.2.0.
