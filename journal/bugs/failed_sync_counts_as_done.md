# A failed sync was retried, and then counted as done

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A thin volume was full for a few seconds. The store's next sync succeeded, it confirmed a handover, and the other store deleted the only good copies.

**Cause.** Linux marks the pages of a failed sync as written, so the next has nothing to do.

**Fix.** After a failed sync, the part of the file that it covered is read and written again, for segments and for engines' files.

**Test.** `test_what_a_failed_sync_covered_is_written_again_before_the_next`, in which a preloaded library fails the sync. We also reran the finder's script, which uses a loop device.

**Cost.** If the kernel has dropped those pages before the sync reports the failure, the blocks are damaged, and that shows only when they are read.
