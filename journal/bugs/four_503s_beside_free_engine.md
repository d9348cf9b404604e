# Four engines' 503s ended a request beside an idle one

**Found by** an independent test of the fixes for stalls (by a model).

**How it showed.** With five of six engines full, over half of the requests got 503 within 0.1 s.

**Cause.** The limit of four tries, which is meant for asking the same engines again, also counted engines that had not been asked.

**Fix.** A request goes on while an engine that it has not asked has room.

**Test.** `test_a_request_that_five_engines_turn_down_is_answered_by_the_sixth`. The router's own test now wants four tries or one at each engine, where it wanted four.

**Cost.** A request that every engine turns down is sent to each of them once.
