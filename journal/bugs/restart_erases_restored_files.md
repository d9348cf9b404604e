# A start in the middle of a restore erased engines' files

**Found by** reading the code for [a related fix](purge_erases_restored_files.md). 505a473 has it too.

**How it showed.** A store on a new disk had taken a write. A backup was copied in, engines' files before segments, and the store started between the two. It erased all 92 files at once, with no purge.

**Cause.** A file without a head was erased unless the store had a reason for doubt, and each fix had added one more reason: a torn segment, a digest of the segments' numbers, a file that appeared while it ran. At a start, none of them told a file that was copied in from one that a crash had left.

**Fix.** The burden is turned round, and the digest is gone. Whatever has no head stays until the folder has been left alone for ten minutes, unless the store has noted that it left it so. For files that note is `loose-files`: those that are arriving, are waiting for their heads or are to be deleted, and the next numbers. The writer renews it before it notes evictions. Its checksum covers its inode, so the list in a backup counts for nothing. [Records follow the same rule](stalled_restore_is_zeroed.md).

**The same mistake elsewhere.** After ten minutes the files were erased even if more were still arriving. The doubt now ends only after a last look.

**Tests.** `test_a_restart_spares_files_that_are_copied_into_a_store_in_use`, and `crates/server/src/store/tests/headless.rs`. We also killed a store twenty times while an engine saved blocks. A purge after each start was confirmed, and no file was left over.

**Cost.** One small write at each of the writer's turns in which the list has changed. It is not synced and names at most 16,384 files. So after a power cut, a kill in a very large eviction or a kill of 9bb35fe, files can take room that is not counted, and hold up new purges, for ten minutes.

**Other ways.** Keeping all files without heads would have cost that after every kill. A mark of a clean stop, or the range of numbers that a process gave out, fails when a backup is restored after a crash.
