# Two cells both call an unspent budget spent (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** People with 50,000 tokens left each sent two cells a request for 32,000 at once. At a round trip of 300 ms, 6 to 10 of 20 had both refused, with `x-should-retry: false`. At 100 ms none did.

**Cause.** In `Cells::ask` both cells step back until their time is up, and that is worded as a spent budget.

**Proposed fix,** not tried. Let one cell win a tie, and keep a refusal for contention retryable.

**Test.** `test_two_cells_that_reach_for_one_budget_do_not_both_call_it_spent`, which is expected to fail.
