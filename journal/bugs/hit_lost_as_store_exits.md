# A prompt that comes just as a store exits misses some chunks (open)

**Found by** the long fault check, `--only fleet`, at 656a442. That run had no breach at 3a6002e.

**How it shows.** A store left with SIGTERM. A prompt of 16 chunks came 5 ms after its exit, and two chunks were computed again, although the router credited the other stores with all 16. The answer came in 0.4 s in place of 0.2 s.
It showed again in one of three rounds of `--only resize-stores`. Both times it was the first prompt after the exit, and the next, 1.6 s later, hit in full. No block was lost.

**Cause.** Not found. The worker may still have taken the store that left for those chunks' home, although that store withdraws a second before it exits.

**Tried.** With one router, one worker and five stores it did not show in 12 departures. No fix was tried.

**Cost.** None, since nothing was changed.

**Test.** `test_a_prompt_that_comes_just_as_a_store_exits_is_read_from_the_others` in `tests/test_faults.py`, which is expected to fail, and may pass.
