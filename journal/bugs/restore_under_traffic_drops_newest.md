# New blocks during a restore push out a full store's newest files

**Closed** by [the offline restore](../store-restore.md), which removed the waits that this page describes.

**Found by** an independent test of the fixes to stores (by a model). It came with [keeping a store within its size](small_stores_keep_too_many_files.md).

**How it shows.** A full store of engines' blocks was restored with its heads last, and two prompts came meanwhile. The three newest prompts lost 168 blocks, where the two oldest should have lost 144.

**Cause.** Only heads say how old a block is. Files without them make way by their number, the highest first.

**Not tried.** Going by the files' times, where the copy has kept them. The fix stays, since without it a store took nearly twice its size for ten minutes.

**Cost.** None, since nothing was changed.

**Test.** `the_oldest_files_without_heads_make_way_first` in `crates/server/src/store/tests/tags.rs`, which is expected to fail.
