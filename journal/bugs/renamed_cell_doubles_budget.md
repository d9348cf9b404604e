# A renamed cell's usage counts twice (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A person had used 10 of 20 requests in cell b. Once b had become c, and `cell forget b` had succeeded, another cell refused all their requests.

**Cause.** `Shares::minutes` is kept by the cell's name, so the same routers' usage is added under both.

**Proposed fix,** not tried. In `hear_minute`, take a router's run out of every other cell. To drop the old name at `forget` would renew the budgets of a cell that has really gone.

**Test.** `test_a_renamed_cells_usage_counts_once`, which is expected to fail.
