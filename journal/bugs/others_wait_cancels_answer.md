# Others wait cancels answer

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe answers.

**How it showed.** If another client of a full engine begins to wait within 2 s of an unstreamed answer's start, that answer is cancelled at about 10 s while it is decoded.

**Cause.** Places.rs pins the count on it although readings had counted it as running, and `Waiting` zeroes `served`, so it never reaches `SEATED`.

**Fix.** None has been tried.

**Test.** `others_wait_cancels_answer` in `tests/test_open_engines.py`, which is expected to fail.
