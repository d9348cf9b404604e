# A replaced store's blocks were evicted first, although they were in use

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** For ten minutes after a store was replaced, a flood evicted blocks that a quiet tenant had just read, below its share.

**Cause.** Copies stayed provisional however much they were used, and those go first.

**Fix.** A copy that a worker reads, offers or writes becomes the store's own. Reads alone were too little, since a worker computes what it can have sooner that way. If that passes the size, it counts as excess, so nothing is evicted until new blocks come.

**Test.** `test_the_blocks_of_a_replaced_store_are_not_the_first_to_be_evicted`.

**Cost.** While a store restarts, new blocks may evict another's cold blocks and keep copies that are in use.
