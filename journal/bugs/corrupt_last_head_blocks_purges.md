# One flipped bit in a segment's last head fails every purge for ten minutes

**Closed** by [the offline restore](../store-restore.md), which removed the waits that this page describes.

**Found by** an independent test of the store (by a model). It is a regression from d1a0ea8; 9bb35fe confirms at once. It is fixed in part.

**How it showed.** A store was stopped, one bit was flipped in the last entry of a `.heads` file, or in one beside an entry that a purge had zeroed, and the store was started. `purge` exited 1 for 600 s. Nothing was lost or leaked.

**Cause.** `Heads::parse` takes damage for corruption only if a sound head follows and no 16 zeros lie between. Anything else looks like a copy that is under way, whose records must be spared.

**Fix.** A scrub no longer waits if flipping one bit in each damaged entry would make the file final. The checksum then shows that the entry is all there, and the mended heads account for all records. It erases only the records of the damaged heads, as it does in the middle of a file. The mended heads are not served.

**Still open.** The wait is still ten minutes for wider damage in those places, for damage to two neighbouring entries there, for a flip that turns an entry's first or last byte to zero, and for the head of an engine's file.

**Rejected, not built.** To call any last entry of full length corrupt: a copy into a file that already has its length looks the same. To set `is_corrupt`, which would free engines' files: it cuts the whole folder's wait to 20 s, so a stalled restore would lose blocks in more cases (`abandoned_restore_is_erased`).

**Tests.** In `store/tests/headless.rs`, `a_flipped_bit_in_the_last_head_holds_up_no_purge` and `a_flipped_bit_beside_a_purged_head_holds_up_no_purge` fail without the fix. Two more check that unfinished copies are still spared, and two that are expected to fail carry this bug's name.

**Cost.** A scrub of a segment that is not final parses its heads again, and tries up to 3,248 flips for each damaged entry. No request's path is touched.

**Since then.** [Tags](abandoned_restore_is_erased.md) have ended the wait for all that this release writes. The rest of this page concerns earlier releases' blocks.

**Cuts that tags do not cover.** An independent test (by a model) often saw a purge wait while several files were partly copied. In 9,917 random cuts of both files of a segment, 290 purges waited. In 243 of those the heads ended within an entry whose records had not come, mostly before its owner. Such a piece holds a block's key, and may be either tenant's: erasing it can lose another tenant's run, and confirming can leave the purged one's key. In 41 the heads ended between entries and ahead of the records; in the case that was read, too few were left to show that the segment has tags. An engine's file that lacks its end and its head waits likewise. The docs had promised more, and now list these. `the_first_bytes_of_a_head_whose_records_are_missing_hold_up_no_purge` is expected to fail.
