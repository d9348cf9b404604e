# An answer that changes cells counts its output twice (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Cells were cut from each other for 6 s. An unstreamed answer of 400 tokens was billed 400, and counted 800 against the day.

**Cause.** The try that was given up keeps its charge.

**Proposed fix,** not tried. Key each charge by the answer's id, or refund output that no client got.

**Test.** `test_an_answer_that_begins_again_in_another_cell_counts_its_output_once`, which is expected to fail.
