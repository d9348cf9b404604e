# Blocks that are stored late get no copy in another cell (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** With a round trip of 0.8 s between workers and stores, 0 or 59 of a prompt's 187 blocks were copied, and no more after it healed.

**Cause.** `Cells::keep_copying` orders a copy once, before the blocks are stored.

**Proposed fix,** not tried. Have the store keep an order for some seconds.

**Test.** `test_blocks_that_reach_their_own_store_late_are_copied`, which is expected to fail.
