# A stand-in whose blocks were all saved exited with 1

**Found by** an independent test of this round's fixes (by a model). It came from [waiting for the last writes](stopping_worker_drops_writes.md), and was never released.

**How it showed.** With a store paused, a worker whose writes had all arrived 2 s before took 10 s to stop, and exited with 1.

**Cause.** It asked for a confirmation only as it stopped, of every store that it had ever written to.

**Fix.** A running worker follows its writes with an empty offer, half a second later or once its link is free. If that is answered and nothing was written since, a stop does not ask that store again. Nothing else waits for these answers.

**Cost.** At most two small messages a second, with their answers, from a worker to each store that it writes to. The simulator's workers never finish their writes this way, so they send none.

**Still open:** `stopping_worker_misses_full_disk`, which 0.3.0 had too. The answer shows that writes have arrived, not that a disk took them. So a worker exits with 0 though a store with a full disk has dropped its last blocks. A store answers before it writes, so mending that needs an answer that follows the write.

**Test.** The last two in `tests/storage/test_stopping_workers.py`. The second is an expected failure.
