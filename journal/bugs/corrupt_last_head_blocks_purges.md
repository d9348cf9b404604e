# One flipped bit in a segment's last head fails every purge for ten minutes

**Found by** an independent test of the store (by a model). It is a regression from d1a0ea8; 9bb35fe confirms at once. It is fixed in part.

**How it showed.** A store was stopped, one bit was flipped in the last entry of a `.heads` file, or in one beside an entry that a purge had zeroed, and the store was started. `purge` exited 1 for 600 s. Nothing was lost or leaked.

**Cause.** `Heads::parse` takes damage for corruption only if a sound head follows and no 16 zeros lie between. Anything else looks like a copy that is under way, whose records must be spared.

**Fix.** A scrub no longer waits if flipping one bit in each damaged entry would make the file final. The checksum then shows that the entry is all there, and the mended heads account for all records. It erases only the records of the damaged heads, as it does in the middle of a file. The mended heads are not served.

**Still open.** The wait is still ten minutes for wider damage in those places, for damage to two neighbouring entries there, for a flip that turns an entry's first or last byte to zero, and for the head of an engine's file.

**Rejected, not built.** To call any last entry of full length corrupt: a copy into a file that already has its length looks the same. To set `is_corrupt`, which would free engines' files: it cuts the whole folder's wait to 20 s, so a stalled restore would lose blocks in more cases (`abandoned_restore_is_erased`).

**Tests.** In `store/tests/headless.rs`, `a_flipped_bit_in_the_last_head_holds_up_no_purge` and `a_flipped_bit_beside_a_purged_head_holds_up_no_purge` fail without the fix. Two more check that unfinished copies are still spared, and two that are expected to fail carry this bug's name.

**Cost.** A scrub of a segment that is not final parses its heads again, and tries up to 3,248 flips for each damaged entry. No request's path is touched.

**Since then.** [Tags](abandoned_restore_is_erased.md) have ended the wait for all that this release writes. The rest of this page concerns earlier releases' blocks.
