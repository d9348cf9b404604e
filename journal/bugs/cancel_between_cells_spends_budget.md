# A quick cancel leaves its estimate charged until midnight (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** In cells, a request for 32,000 tokens was given up after 30 to 70 ms. It was logged with none and charged all, so the same request then got 429. In one cluster, 3 to 13 of 4,000 quick cancels lost a like race (`cancel_at_verdict_spends_budget`).

**Cause.** A `Permit` that is dropped stays charged, and only the `Tally` corrects it. `Cells::ask` holds one while it waits for other cells.

**Proposed fix,** not tried. Have a permit refund itself when it is dropped, until it is in the tally.

**Test.** `test_a_request_that_is_given_up_while_other_cells_are_asked_costs_no_estimate`, which is expected to fail.
