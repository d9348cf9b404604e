# A killed restore left its own mark looking like another store's

**Found by** an independent test of this round's fixes (by a model). It came from [refusing another store's folder](stores_on_one_blocks_disk_delete_each_others.md), and was never released.

**How it showed.** `store restore --replace` was killed between removing its two marks. The repeat was refused, and the store kept no engine's block until someone made `new-disk`.

**Cause.** The mark beside the segments went first, so the one in `blocks-v3` had no partner. The tests killed a restore at each sync, rename and deletion of a file, but not of a folder.

**Fix.** The mark in `blocks-v3` goes first, and that folder is synced before the other goes.

**Cost.** One more sync in a restore.

**Test.** `test_a_restore_that_is_killed_between_its_two_marks_can_be_repeated` in `tests/storage/test_store_slips.py`.
