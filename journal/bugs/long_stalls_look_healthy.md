# A worker that stalled for a second at a time reported its full pace

**Found by** an independent test of the fixes (by a model).

**How it showed.** A worker stood still for 1.1 s and ran for 0.2 s, in turn. Its jobs were refused beside an idle one.

**Cause.** Stalls of a second or more were left out of the measured pace, so that one pause would not make a worker look
slow afterwards. Under 2 s is no silence either.

**Fix.** A long stall counts, as one second, if it begins within 2 s of the last.

**Test.** `test_a_job_leaves_a_worker_that_stalls_for_a_second_at_a_time` in `tests/routing/test_moves.py`.

**Cost.** After two pauses close together a worker looks slow for some seconds.
