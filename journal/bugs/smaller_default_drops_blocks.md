# A smaller default size dropped a tenth of the blocks

**Found by** an independent test of the store (by a model).

**How it showed.** `up` was restarted with fewer workers. Three new prompts of 192 blocks cost the store 11 to 15% of its 230,400.

**Cause.** The disk allowance became the log's size at the start, with nothing to spare. The first write passed it, and blocks were evicted until a segment was worth cleaning.

**Fix.** The allowance is at least a quarter more than what the held runs take, and [blocks are no longer evicted for a segment's sake](filling_disk_drains_store.md). The three prompts now cost 192 blocks.

**Test.** `a_store_that_keeps_more_than_its_default_size_evicts_only_as_much_as_is_written` in `crates/server/src/store/tests/losses.rs`.

**Cost.** Such a store may use a quarter more disk than its blocks take.
