# A cell that took a lost one's address hid it from purges

**Found by** an independent test (by a model).

**How it showed.** A purge stopped waiting for cell b once a router of cell c listened at b's address.

**Cause.** Cells were known only by their routers' addresses.

**Fix.** Cells are on the ledger's [list of members](purge_lost_with_every_ledger.md), and each confirmation names the cell and router that gave it.

**Test.** `test_a_lost_cell_is_pending_when_another_takes_its_address` in `tests/clusters/test_members.py`.
