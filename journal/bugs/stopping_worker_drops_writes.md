# A stand-in exited with 0 and its last writes undone

**Found by** an independent test of stores and disks (by a model).

**How it showed.** With a store paused for 1.5 s, a worker that had got SIGTERM gave up 448 of 512 blocks, and exited with 0.

**Cause.** A worker gives up an offer after a second, which is sound while it can offer the blocks again at their eviction. One that stops cannot. It also exited as soon as its last write was queued on the link, and writes have no reply.

**Fix.** A worker that stops waits 10 s for each answer and sheds nothing. It ends with an empty offer to each store that has not [confirmed its writes already](worker_stop_misreports.md), whose answer shows that the writes have arrived. If a store stays silent, or its link ends with blocks on the way, the worker names it and exits with 1.

**Cost.** A stop takes a round trip more, and up to 10 s more with a silent store. With no live store on its list, a worker still writes nothing and exits with 0.

**Test.** `tests/storage/test_stopping_workers.py`. The fault check demanded status 0 of every worker. It now accepts 1 only from one that names a store with a fault at the time, or in the 15 s before.
