# Brief 503s end request at once

**Found by** an independent test of the second fixes to engines' stalls (by a model). Against the last release: 9bb35fe answers at 1.2 s; the docs allow it.

**How it showed.** If four engines all say 503 for a moment, the client gets 503 in 0.1 s. With three it is answered.

**Cause.** `declined` uses up `PAUSES` on tries that had no pause.

**Fix.** Only a try at an engine that has been asked before uses up a pause. A request has three pauses, and at most four tries or twice as many as there are engines. The router's test asked for no second try with four engines or more, and so for this bug. It now has the exact new counts.

**Cost.** A request that every engine turns down is sent more often, and its client waits through up to 6.5 s of pauses for the 503. It was timed only [together with the other fixes](../cost-of-fixes.md).

**Test.** `test_a_request_that_each_of_four_engines_turns_down_once_is_answered` in tests/bridges/test_places.py.
