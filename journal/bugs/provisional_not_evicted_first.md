# A store evicted its own blocks while it held provisional ones

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** One of two nearly full stores left. New writes evicted the other's own blocks, while copies stayed that the leaver still had on its disk.

**Cause.** A store evicted whenever its own blocks passed its size. Copies lay in the tenth beyond that, so they never competed.

**Fix.** While there are copies, a new block takes the place of one, and counts as the kind of excess that a restart can leave. Once the copies are gone, later writes work that off. Engines' files cannot lie beyond the size, so a full store that has any drops its copies at once.

**Test.** `a_full_store_evicts_none_of_its_own_blocks_while_it_has_provisional_ones`.

**Cost.** On full, busy stores the copies last only until a tenth of the size has been written. A store that is removed for good then loses blocks that were warmer than those that stay.

**A bug that it caused.** A default size took that excess for what a restart had found, and so grew by a tenth whenever another store left. Only blocks that were found now count. A review of the fuzzer (by a model) found it, and `a_default_size_does_not_grow_by_the_copies_that_were_used` shows it.

**The fuzzer.** Its bound on a store's own blocks contradicts this fix once there are copies, and was at first compared with a limit that the catalog itself raises. Now a store that has had no copy is held to its size at every step. In others, excess may arise only while there are copies, each new block must then push out one, none of the store's own may go before a copy, and the size holds again at the end. A seed fills the store, which two million inputs had not done beside copies.

**What failed.** We first rewrote the promise, which was no fix. Dropping copies until the store's own blocks fit would drop all of them for one write.

**The same mistake elsewhere.** A store that was short of inodes looked only at its latest copy, and evicted one of its own files if that copy was no file. `a_provisional_file_goes_first_even_behind_other_copies` shows it.
