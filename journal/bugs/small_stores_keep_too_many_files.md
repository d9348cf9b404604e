# A restarted store kept more engines' files than its size

**Found by** CI: `many_clients_get_only_right_blocks_from_small_stores_that_restart` timed out in up to one run of three. An independent test of the store (by a model) found the last part.

**How it showed.**
- After clean restarts under load, a store of 30 files had 31, for good.
- A store of 40 MB whose heads were lost took 75 MB for ten minutes.

**Cause.**
- A new block can be the first to be evicted, as when its tenant has used up its share. Its file was then listed as unused twice, by the eviction and by the write. Another block took it over, and it was then deleted or taken over again. So held blocks were lost in plain use. This showed only once the next cause had been removed, and the test still failed in 6 of 120 runs.
- Bulk links have threads of their own, which still took blocks after the writer had ended. Such a block evicted others and took over or deleted their files, and nothing noted that. The next start found heads whose files were gone or held other bytes. It kept the later files of those chunks, since a missing one may come back. Bridges check every block, so no answer was wrong.
- Files without a use gave up their room only once the [wait for heads](abandoned_restore_is_erased.md) was over.

**Fix.** The file is listed once. A store that is draining takes no more blocks. While it waits for heads, files without a use make way for new blocks, as records without heads do. Nothing else pushes them out, even if they exceed the size. They go in the order of their numbers, so that few chunks are broken, and `disk_bytes` counts them.

**Tests.** `the_file_of_a_block_that_evicts_itself_is_given_up_only_once`, `a_save_that_comes_after_the_last_sync_takes_no_held_blocks_file` and `files_without_heads_make_way_during_a_restore_too_but_only_for_new_blocks`. The test that found it is unchanged.

**Cost.** Blocks that arrive during the last sync are dropped. If a full backup is restored under a store that takes new blocks, those push out restored files before their heads have come, rather than after. A kill can still leave a few files without a use, within the disk allowance.
