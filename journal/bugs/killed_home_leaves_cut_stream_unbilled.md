# A stream that ended with its home's router was not billed

**Found by** an independent test (by a model) of [the fix for streams that go on](killed_home_leaves_answer_unbilled.md). 0.2.0 does the same.

**How it showed.** An engine's stream had given its client 21 tokens when the router of the engine's cell was killed. `quillpath usage` had no row for it.

**Cause.** The killed router wrote no line. The first router logs where the stream was cut, but `usage` read that only to shorten another line.

**Fix.** `usage` takes that line as the request's last try, so it counts when it stands alone. The line now names the model. A home's line still decides the row, if there is one.

**Tests.** Those of `tests/cells/test_open_bills.py`.

**Cost.** Only the killed router knew the prompt's counts and the `user`, so the bill has neither. Its model is the name by which the first router chose the cell, which may be another served name than the model's own. Adding up separate bills of each cell counts a cut stream twice if its home lived.
