# A lone worker with another block secret wrote over stored blocks

**Found by** the author of the fix in `wrong_secret_ruins_store.md` (a model), as what that fix left.

**How it showed.** A cluster's only worker was restarted with the wrong secret file. Once it had the right one again, every stored prompt that it had met was computed afresh.

**Cause.** Records that fail a worker's check are replaced, which is how damage heals. Counting workers cannot tell a slip from a deliberate change when the odd ones are alone or the majority.

**Fix.** The store no longer has to know who is right. A block's bytes do not depend on the secret, and its digest does. So a write that brings the same bytes with other digests is another secret's, and goes to a *twin* of the chunk, named with that secret's id. Workers give that id when they link, and get their twin where there is one. A twin is an ordinary chunk, so eviction, purges, handover and the format on disk are as they were. Writes with other bytes still replace.

**Test.** `test_a_lone_worker_with_another_block_secret_spoils_no_stored_block`, and `test_workers_find_their_own_stored_blocks_after_each_change_of_the_block_secret`.

**Cost.** One more lookup for each chunk that is read, offered or written. A write that meets held blocks reads them first. At first routers indexed only the original, so such prompts took twice the room. `../secrets-between-stores.md` ended that.

**Other ways.** Refusing such writes would let a wrong worker's records spoil a hot prompt for good, and make a deliberate change impossible. Mixing the secret into every name would have lost all that earlier releases stored.
