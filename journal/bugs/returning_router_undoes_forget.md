# A router that was down brought a forgotten cell back

**Found by** an independent test (by a model).

**How it showed.** After `cell forget c`, a sibling started with its old folder, and every purge was pending on c again.

**Cause.** The order was one message to the routers that were linked.

**Fix.** The [list of members](purge_lost_with_every_ledger.md) records that the cell is struck off, and routers drop its dead addresses.

**Test.** `test_a_cell_stays_forgotten_when_a_router_returns_with_an_old_folder` in `tests/clusters/test_members.py`.
