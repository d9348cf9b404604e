# A request stays at its second hung engine, beside an idle cell

**Found by** an independent test (by a model).

**How it showed.** A cell's three engines hung. Of 144 harmless requests sent just then, 14 and 29 got a 429 after 9.3 s in two runs. 0.2.0 answered all.

**Cause.** Leaving a stalled engine counts as breaking it, so `faults_on_leaving` keeps the request at the second until its deadline.

**Fix.** A bridge already says whether a request can have caused a stall, and a move within a cell went by that. A move to another cell now does too. All 144 are answered.

**Given up** for a request that is in the very step at which each of two engines hangs. One that hangs engines looks exactly like that, so answering it would let such a request hang a third. The argument is that of [a dying cell](dying_cell_blames_its_requests.md).

**Tests.** `a_request_takes_to_another_cell_only_the_stalls_that_it_may_have_caused`. `test_requests_get_past_two_cells_whose_engines_hang` is expected to fail.
