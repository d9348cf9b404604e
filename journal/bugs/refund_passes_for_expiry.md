# Cells took a refund off twice, and admitted too much

**Found by** `test_limits_hold_for_the_whole_fleet_and_one_cell_can_use_them_all`, on a crowded machine.

**How it showed.** After a burst at three cells, a tenant with 30 requests a minute got 31 to 34, in 10 of 32 runs.

**Cause.** Cells tell each other their counts, and less often the seconds in which those were used. Any fall in the latter was taken for expiry, and deducted from the count. But cells that reach for the same room refund their requests, and the count showed that already.

**Fix.** Only time makes usage expire. News of a cell's seconds leaves its count as it is.

**Test.** `a_refund_in_another_cell_is_not_taken_for_expiry_too`.

**Cost.** None.
