# A store that had started 257 times never wrote again

**Found by** an independent test of the store (by a model).

**How it showed.** From its 257th segment on, a store copied one segment round and round and wrote nothing new. It logged nothing, and a clean stop lost 20,496 blocks.

**Cause.** Each start begins a segment, and the cleaner merged the smallest when there were too many. The smallest was often the open one, whose copy was then the smallest again. Any cleaning came before the queue.

**Fix.** Only closed segments are merged, into the open one, so the count falls. Each turn of the writer now writes a batch first and cleans afterwards, so a cleaner that never ends could no longer stop the writes.

**Test.** `hundreds_of_starts_leave_a_bounded_number_of_segments_and_every_block` in `crates/server/src/store/tests/losses.rs`.

**Cost.** None.
