# A running answer is refused when its bridge wakes after its router

**Found by** an independent test of [the grace for running answers](running_answer_refused_after_long_wait.md) (by a model).

**How it showed.** A router and a bridge paused for 3 s, and the bridge woke 0.7 s later. All twelve unstreamed answers that had waited 7.7 s for their seats were refused while they ran.

**Cause.** After a pause of 2 s a bridge has no recent word from its engine, so its first report repeated the old time. The router took the answer to have stopped, and dropped its 2 s of grace. A bridge whose engine seemed down also reported every 0.1 s, and a report that adds so little has the same effect.

**Fix.** A bridge that has woken reports nothing on a job that is not yet streaming until it hears its engine, or has been awake for 1 s. Reports are half a second apart, whatever the engine's state.

**Failed at first.** Leaving the router's pause out of the 2 s was needed, but not enough.
A wait of 2 s outlasted the router's grace, so answers in a frozen engine ended one by one. In the test of that, whose engine freezes its server and not its scheduler, the first to end gave a probe its seat, and the probe's reply kept the rest for 7 s. Now all are reported at the same moment, within the grace.

**Test.** `test_answers_that_waited_long_outlive_a_pause_from_which_their_bridge_wakes`, and `after_a_pause_of_its_bridge_an_engine_is_awaited_for_a_second_at_most`. `test_a_bridges_pause_earns_no_time_for_answers_whose_engine_has_frozen` checks the other side.

**Cost.** If the engine froze during the pause, the refusal comes up to 1 s later. An engine that wakes later still has [a fix of its own](engine_wakes_after_bridge.md). The grace is no longer than before: a bridge that is silent for 2 s of its router's waking time still loses such answers.
