# A lost cell's usage outlasted its minute

**Found by** an independent test (by a model).

**How it showed.** A tenant got 429 up to 80 s after its last accepted request, once the cell that had served it was gone.

**Cause.** Cells told each other only totals, and a silent cell's last total stood for 61 s.

**Fix.** Each router also sends its usage second by second. What expires of that is taken off the total.

**Test.** `test_what_was_used_in_a_lost_cell_counts_for_one_minute`.

**Cost.** A message a second on each link for each limited tenant whose usage has changed.

**Rejected.** Seconds in every exchange of totals would be about thirty times the traffic with four routers a cell.
