# A store evicted its own blocks while it held provisional ones

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** One of two nearly full stores left. New writes evicted the other's own blocks, while copies stayed that the leaver still had on its disk.

**Cause.** A store evicted whenever its own blocks passed its size. Copies lay in the tenth beyond that, so they never competed.

**Fix.** While there are copies, a new block takes the place of one, and counts as the kind of excess that a restart can leave. Once the copies are gone, later writes work that off. Engines' files cannot lie beyond the size, so a full store that has any drops its copies at once.

**Test.** `a_full_store_evicts_none_of_its_own_blocks_while_it_has_provisional_ones`.

**Cost.** On full, busy stores the copies last only until a tenth of the size has been written. A store that is removed for good then loses blocks that were warmer than those that stay.

**What failed.** We first rewrote the promise, which was no fix. Dropping copies until the store's own blocks fit would drop all of them for one write.
