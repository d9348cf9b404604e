# A store kept its credit for records that had been overwritten

**Open**, and we know of no fix. Its test in `tests/test_open_stores.py` is expected to fail.

**Found by** reading the source (by a model), and then reproduced.

**How it showed.** Five seconds after a store's records were zeroed, routers still credited it with them.

**Cause.** A store learnt of damage only by reading a block for a worker.

**Fix.** Every second it compares each segment's time of change with the last that it saw. If another program has written there, it checks that segment's runs and withdraws the damaged ones. They are shelved and not freed, and return if the file is restored: freeing them would have turned a slow copy over a live file into a loss.

**Test.** `test_credit_ends_when_a_stores_records_are_damaged` and `test_records_that_are_overwritten_lose_their_credit_until_they_are_put_back`.

At first the store's own next write hid a change, so damage to a busy store's newest segment went unseen, and only one segment was checked each second. It now looks before and after each of its own writes, and checks segments for half of each second. `test_a_stores_own_writes_do_not_hide_damage_to_many_segments` shows both.

**Cost.** One more system call for each segment each second, and two for each batch of writes. Writes wait while a segment is checked.

**What no fix can do.** A disk that rots tells nobody, and a store cannot read all of it every five seconds. Such damage, and a write within the same tick of the clock as the store's own, is found by the first read. That costs a recompute and never a wrong answer. `test_credit_ends_when_a_disk_rots_unannounced` is expected to fail.
