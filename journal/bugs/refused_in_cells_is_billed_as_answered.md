# A request that was refused in cells was billed as answered

**Found by** an independent test (by a model).

**How it showed.** After a cut of 12 s the client got a 503. `quillpath usage` had two requests, one of them answered with 100 tokens.

**Cause.** The first router's line for its own refusal had no `cell_try`, so it was not set against the home's.

**Fix.** It is numbered as the last try.

**Test.** `test_an_answer_that_is_lost_between_cells_is_billed_as_one_refusal`.

**Cost.** None. That line still names no model or user, since the first router does not parse the request.
