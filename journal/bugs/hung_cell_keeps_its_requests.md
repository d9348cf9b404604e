# A request stays at its second hung engine, beside an idle cell

**Found by** an independent test (by a model).

**How it showed.** A cell's three engines hung. Of 144 harmless requests sent just then, 14 and 29 got a 429 after 9.3 s in two runs. 0.2.0 answered all.

**Cause.** Leaving a stalled engine counts as breaking it, so `faults_on_leaving` keeps the request at the second until its deadline.

**Open.** It is the same trade as in `dying_cell_blames_its_requests`. No fix has been tried.

**Test.** `test_requests_get_past_two_cells_whose_engines_hang`, which is expected to fail.
