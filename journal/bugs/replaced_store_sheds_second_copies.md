# Repaired copies are evicted before older blocks

**Found by** an independent test (by a model).

**How it showed.** One of three full stores was replaced. After a quarter of the capacity had been written, 142 of the 300 newest earlier prompts had one copy, while older ones had two.

**Cause.** A repair files every copy as the oldest, because stores order runs by private counters and cannot compare ages.

**Fix.** A store's counter of uses now keeps up with Unix time, and a run that goes to another store takes its last use along. The receiver files repaired, moved and handed-over runs by that date, in an ordered set beside each queue. After a restart, runs are dated by their segments' times. A repair also keeps its order, the most recent first, which a sort had undone within each batch.

**Test.** `test_a_repaired_copy_outlasts_older_blocks` in `tests/storage/test_store_copies.py`.

**Cost.** Nine bytes for each run that stores exchange, and one for each write. About 30 bytes of memory for each copy until its first use. Stores' clocks that differ misplace copies by as much. A copy from 0.2.0 has no date, and is still the first to go.
