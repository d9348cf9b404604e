# A slowly filling disk drained the store

**Found by** an earlier check through the clients (by a model).

**How it showed.** Another program added 4 kB to a nearly full disk for each prompt, and the store lost 56 to 90% of its blocks.

**Cause.** With little free disk the store evicted until some segment was a quarter empty, and deleted that. The other program took the space, and the store did it again.

**Fix.** Eviction and cleaning are now separate rules. The held runs have a *level*, which rises with them up to four fifths of the room and does not fall when the room does. Past it, a write evicts as many bytes as it took. Cleaning only moves runs. When it can gain nothing and the disk is full, writes are dropped. The same case now ends with 62,016 blocks, from 61,440.

**Test.** `a_disk_that_fills_slowly_takes_no_block_and_one_that_the_store_fills_takes_new_ones` in `crates/server/src/store/tests/losses.rs`.

**Cost.** A store whose allowance or disk runs out before its count of blocks now stops at four fifths of it. On a disk that is all but full, it may copy a nearly full segment for a small gain.
