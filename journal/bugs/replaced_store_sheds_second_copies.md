# Repaired copies are evicted before older blocks

**Found by** an independent test (by a model).

**How it showed.** One of three full stores was replaced. After a quarter of the capacity had been written, 142 of the 300 newest earlier prompts had one copy, while older ones had two.

**Cause.** A repair files every copy as the oldest, because stores order runs by private counters and cannot compare ages.

**Fix.** None yet. Copies need to carry an age, and the queues of eviction need to take a run in the middle without a walk under the store's lock.

**Test.** The first in `tests/test_open_stores.py`, which is expected to fail.

**Cost.** Recomputes after a second loss.
