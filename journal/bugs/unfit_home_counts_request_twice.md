# A request that its home did not suit was counted twice

**Found by** an independent test (by a model).

**How it showed.** One cell's engine had too small a window. Twenty answered requests counted as 27.

**Cause.** Tries were numbered by failures alone, so both lines had the number 0.

**Fix.** Each cell that did not suit it counts too.

**Test.** `test_a_request_that_its_homes_engine_finds_too_long_is_billed_once`.

**Cost.** None.
