# Unstreamed answers got 503 when their engine woke last from a common pause

**Found by** an independent test (by a model).

**How it showed.** A router, a bridge and an engine stood still together for 8 or 12 s, and the engine woke 1.5 s after the others. Every unstreamed answer got 503, and a stream beside them went on.
After a pause of 3 s it happened only to answers that had waited long for their seats.

**Cause.** A router sets its own pause aside for an answer that has a head, and an engine's unstreamed answer has none. It had half a second, in which its bridge was to report the time.
But a bridge reports none until it has heard its engine.

**Fix.** A pause of 2 s or more is set aside for such an answer too, if it has earned time of its own, and it then has at least 2 s.

**Tests.** `test_unstreamed_answers_outlive_a_long_pause_from_which_their_engine_wakes_last` and `test_answers_that_waited_long_outlive_a_pause_from_which_their_engine_wakes_last`.

**Cost.** The bridge then reports the pause as well, so it can cancel out as much of the answer's earlier wait.

**The limit.** An engine that stays silent for over 2 s after its bridge has woken is frozen. An unstreamed answer then waits only for as long as it had run, up to 6 s, as without any pause.
