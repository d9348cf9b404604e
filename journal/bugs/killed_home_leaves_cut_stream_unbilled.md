# A stream that ends with its home's router is not billed (open)

**Found by** an independent test (by a model) of [the fix for streams that go on](killed_home_leaves_answer_unbilled.md). 0.2.0 does the same.

**How it shows.** An engine's stream has given its client 21 tokens when the router of the engine's cell is killed. `quillpath usage` has no row for it.

**Cause.** The killed router wrote no line. The first router logs where the stream was cut, but `usage` reads that only to shorten another line.

**Not tried.** Billing that line when it stands alone. It lacks the prompt's counts.

**Test.** The one in `tests/test_open_bills.py`, which is expected to fail.
