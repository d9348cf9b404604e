# `share v2=unset` printed the share that it had ended

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** In two cells, the command printed 40% for a version that was back at 0%.

**Cause.** The answer used the other cell's last description of its engines, which still had the operator's share.

**Fix.** The router waits up to 3 s for the old share to leave those descriptions.

**Test.** `test_a_share_that_is_unset_is_printed_as_every_cells_bridges_have_it` in `tests/clusters/test_members.py`.

**Cost.** It waits all 3 s if the bridges ask for that very share.
