# A store kept its credit for records that had been overwritten

**Given up.** Its test in `tests/storage/test_open_stores.py` is expected to fail.

**Found by** reading the source (by a model), and then reproduced.

**How it showed.** Five seconds after a store's records were zeroed, routers still credited it with them.

**Cause.** A store learnt of damage only by reading a block for a worker.

**Tried, and taken out.** Every second the store compared each segment's time of change with the last that it saw, and withdrew the damaged runs of a segment that another program had written to. Freeing those would have turned a slow copy over a live file into a loss, so they were shelved. The store then had to guess by timers whether a file was half copied. It now owns its folder, and backups return only through `store restore`.

**What no fix can do.** A disk that rots tells nobody, and a store cannot read all of it every five seconds. Such damage is found by the first read. That costs a recompute and never a wrong answer.
