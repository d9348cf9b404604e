# A hung engine refused requests beside an idle cell

**Found by** an independent test (by a model).

**How it showed.** When one cell's only large window hung, 9 of 20 long prompts got 429 after 9.3 s.

**Cause.** The cell still had workers for the model, so it kept the request.

**Fix.** A home hands a request back once none of its own engines that suit it is open, and one of another cell's is.

**Test.** `test_a_request_leaves_a_hung_engine_for_another_cells`.

**Cost.** The stalled try is cancelled, where one cell would keep it as a spare.
