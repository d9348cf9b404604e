# A handover gave up early, was killed early, or was confirmed early

**Found by** an independent test of the store (by a model), and an independent test for lost data (by a model).

**How it showed.** A stall of 5 s in the receiver ended a handover with nothing copied or logged. `up` killed a store at 32 s although its flag allowed 120. A receiver that was killed and restarted confirmed blocks that were only in the page cache.

**Cause.** One failed offer struck a store off for good. `up` had a constant. A restarted store took every file that it found for durable.

**Fix.** A store that is silent is asked until the deadline, even after it has dropped off the routers' lists. A store whose disk is failing stays silent too, where it used to refuse. Only one that is leaving, or whose port is closed, is given up at once, so a whole cluster still stops quickly. `up` reads the flag. Segments found at a start are synced while the writer is idle, and always before a confirmation or before an older copy of a run is deleted. Of two copies, the later counts only if its checksum holds.

**Test.** Two tests in `tests/storage/test_store_handover.py`. The seeded model cuts the power after kills and confirmations.

**Cost.** Beside a frozen store or a full disk, a stop takes the whole of `--handover-s`. Each start costs two syncs for each segment, in the background.

**Other ways.** Syncing all found segments at the first write would hold the queue for 14 s on a disk whose syncs take 100 ms.
