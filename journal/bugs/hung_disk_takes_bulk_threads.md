# A hung disk took every thread for engines' links

**Found by** reading the source (by a model).

**How it showed.** Once 256 reads of engines' blocks had hung, the store answered no bridge at all, not even about what it held.

**Cause.** Questions, which need no disk, share those threads with reads and writes.

**Fix.** At most 224 are at the disk. Others wait while that makes progress. After half a second with none, reads miss and writes are dropped at once.

**Test.** `a_store_whose_disk_hangs_still_answers_questions`, with a pipe in place of a block's file.

**Cost.** One more lock for each transfer.
