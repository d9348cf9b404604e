# A purge that is heard late erases newer blocks too (open)

**Found by** review.

**How it showed.** Routers lose their folders and serve. A store then brings an old purge, and the tenant's new cache is erased.

**Cause.** Blocks that are cached without knowing of a purge have the keys and the generation of those that it ended.

**Why it is open.** Nothing tells the two apart, and erasing is the safe side. Counters and [clocks](fast_clock_undoes_purge.md) both let purged blocks live. With the [list of members](purge_lost_with_every_ledger.md), a confirmed purge is heard late only after the loss of every other ledger.

**Test.** `test_an_old_purge_that_a_late_store_brings_leaves_newer_blocks` is expected to fail.
