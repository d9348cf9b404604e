# A busy conversation loses its cell's copy (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** There was no fault. A conversation had a turn after each one-off prompt, and after 100 both cells' stores had 134 of its 1,350 blocks.

**Cause.** Hits in fast memory never reach the store, and `Holder::copy` does not count an order as a use. So the home evicts the blocks, and nothing keeps the copy fresh.

**Proposed fix,** not tried. Count an order as a use, and [mend what is missing](later_turns_never_mend_cell_copy.md).

**Test.** `test_a_conversation_that_stays_in_fast_memory_keeps_its_copy`, which is expected to fail.
