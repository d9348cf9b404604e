# A store deleted a segment that was still being copied

**Found by** an independent test of the store (by a model), as a suspicion: a file was once gone during repeated restores. A search over random cuts of both files repeated it in 22 of 2,886 restores.

**How it showed.** Both files of a segment were being copied from a backup. The records were still empty, and the heads had come only as far as the zeros of a purged run. The store deleted both, the copy went on into the deleted files, and every tenant's blocks in them were lost.

**Cause.** Such files fit each other and hold no run, so the segment seemed whole and empty. So it did when both stood at the end of the same run, and all runs so far were purged.

**Fix.** A segment without records counts as torn, whatever its heads hold. And no segment that was there at the opening is deleted for being empty while the store waits for heads. A lack of room still deletes it. The same search then lost nothing in 9,917 restores.

**Tests.** `a_segment_whose_copy_has_brought_only_purged_runs_so_far_is_not_deleted`, and `test_a_segment_outlasts_a_copy_that_has_brought_only_a_purged_head_so_far` on real processes.

**Cost.** A segment that is emptied in the first ten minutes after a start keeps its disk until they end, within the allowance.

**What is left.** If both copies stand still for ten minutes at the end of the same run, and every run before it is purged, the files are just those of a whole segment that has been purged. No store can tell the two apart, and it deletes them. `a_segment_outlasts_any_stall_of_its_copy` is expected to fail, under the name `abandoned_restore_is_erased`.
