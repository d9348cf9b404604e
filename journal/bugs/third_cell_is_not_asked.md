# The third cell was not asked

**Found by** an independent test (by a model).

**How it showed.** With two cells' large engines dead, 5 of 30 long prompts got 503 beside the third's idle one.

**Cause.** The first router left only one cell for a 503.

**Fix.** A home names the cells that suit the request, and any 503 leads on while there is time.

**Test.** `test_a_request_finds_the_third_cell_when_two_have_lost_the_engine_that_it_needs`.

**Cost.** A request that no cell can serve is refused later.
