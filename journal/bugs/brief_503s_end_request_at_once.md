# Brief 503s end request at once

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe answers at 1.2 s; the docs allow it.

**How it showed.** If four engines all say 503 for a moment, the client gets 503 in 0.1 s. With three it is answered.

**Cause.** `declined` uses up `PAUSES` on tries that had no pause.

**Fix.** None has been tried.

**Test.** `brief_503s_end_request_at_once` in `tests/test_open_engines.py`, which is expected to fail.
