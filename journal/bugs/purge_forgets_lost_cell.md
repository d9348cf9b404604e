# Routers with empty folders forgot a lost cell

**Found by** an independent test (by a model).

**How it showed.** A purge was pending on a lost cell. After the other cell's routers were replaced, it succeeded, with 256 blocks still on the lost cell's store.

**Cause.** Only each router's `cells.json` named the cells.

**Fix.** Cells are on the ledger's [list of members](purge_lost_with_every_ledger.md).

**Test.** `test_a_router_with_an_empty_folder_waits_for_a_lost_cell_until_that_is_forgotten` in `tests/clusters/test_members.py`.
