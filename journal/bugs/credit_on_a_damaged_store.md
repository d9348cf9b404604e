# A store kept its credit for records that had been overwritten

**Found by** reading the source (by a model), and then reproduced.

**How it showed.** Five seconds after a store's records were zeroed, routers still credited it with them.

**Cause.** A store learnt of damage only by reading a block for a worker.

**Fix.** Every second it compares each segment's time of change with the last that it saw. If another program has written there, it checks that segment's runs and withdraws the damaged ones. They are shelved and not freed, and return if the file is restored: freeing them would have turned a slow copy over a live file into a loss.

**Test.** `test_credit_ends_when_a_stores_records_are_damaged` and `test_records_that_are_overwritten_lose_their_credit_until_they_are_put_back`.

**Cost.** One more system call for each segment each second. Changed segments are checked at one a second, and writes wait meanwhile.

**What no fix can do.** A disk that rots tells nobody, and a store cannot read all of it every five seconds. Such damage, and a write that coincides with the store's own, is found by the first read. That costs a recompute and never a wrong answer.
