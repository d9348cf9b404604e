# A rollback succeeded while a cell was cut off

**Found by** an independent test (by a model).

**How it showed.** `share v2=0` exited with 0, and 28 of 60 sessions in the other cell stayed on the canary.

**Cause.** The router waited only for its own nodes.

**Fix.** A share is confirmed as a purge is, against the [list of members](purge_lost_with_every_ledger.md).

**Test.** `test_a_share_is_pending_on_a_cell_that_is_cut_off` in `tests/clusters/test_members.py`.

**Cost.** `share` exits with 1 while a member is down, though it takes effect on the rest. Another cell's router of 0.2.0 [counts as pending](share_confirmed_before_old_cell_has_it.md).
