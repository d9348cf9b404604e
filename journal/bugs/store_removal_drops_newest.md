# A store did not say that its blocks were left

**Found by** an earlier check through the clients (by a model).

**How it showed.** One of three full stores left. Most of its blocks were not copied, and its log said nothing.

**Cause.** It warned only if a whole batch was refused, and a small store's last batch was taken in part.

**Fix.** The leaver notes which runs have arrived, and ends by logging how many blocks have not. Copies still evict nothing, because SIGTERM may be a restart.

**Test.** `test_a_store_that_leaves_full_ones_says_how_many_blocks_were_left` in `tests/storage/test_store_handover.py`.

**Cost.** Stopping several stores together now leaves a warning in each one's log.
