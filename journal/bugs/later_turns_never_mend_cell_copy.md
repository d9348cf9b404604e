# Later turns do not mend a cell's copy (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** The home's store was paused for 3 s during a first turn. Four turns later both cells' stores had 159 of 1,375 blocks.

**Cause.** A worker writes only the blocks that it has just computed, and offers the rest only as it evicts them. So what its store missed is not there to copy.

**Proposed fix,** not tried. Let a job's plan name the chunks that no store is credited with, and have the worker offer those at its end.

**Test.** `test_later_turns_mend_a_copy_that_a_stores_pause_has_spoilt`, which is expected to fail.
