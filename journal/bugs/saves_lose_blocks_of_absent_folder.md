# Saves made an absent folder anew, and its blocks were lost

**Found by** an independent test (by a model).

**How it showed.** `blocks-v3` was away for some seconds under traffic. Old blocks were dropped as damaged, and a purge was confirmed. Afterwards 768 of 2,048 tokens hit.

**Cause.** Saves and new segments made the folders again, and a folder of the right name passed for the old one. This had been [fixed before](saves_hide_folder_that_is_away.md), and that fix was later removed. Its test went on passing, because it put the files back before it read or purged. The harm needs a read or a purge after a save and before the return, and the test had none.

**Fix.** The [mark](purge_misses_unmounted_disk.md). A store that has written to a `blocks-v3` never makes another.

**Test.** `saves_while_the_folder_of_files_is_away_cost_none_of_its_blocks` in `crates/blocks/src/transfer/tests/restarts.rs` now reads while the folder is away, and expects the saves to be refused. The mark's own test adds a purge.

**Cost.** Engines' blocks are not saved on that store while the folder is away.
