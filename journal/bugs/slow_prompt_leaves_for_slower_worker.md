# A long prompt that would just make it is refused after a move to a slower worker

**Found by** an independent test of the last fixes to waits (by a model).

**How it shows.** A prompt of 100,000 tokens left a worker with 42% of the time for one that then had 15%. It was refused in 4 of 4 runs, and answered in 4 of 4 before unreported compute was left out of its time to spare. At 43% both builds answer, and at 40% both can refuse.

**Cause.** It is inferred that half a second less to spare makes the first worker seem hopeless, although it would just do. This is a case of `move_is_a_guess`.

**Cost.** None, since nothing was changed. [The fix that caused it](nearly_late_prompt_stays_on_slow_worker.md) stays: that bug refused a prompt beside a sound worker.

**Test.** `test_a_prompt_that_would_just_make_it_outlasts_a_move_to_a_slower_worker` shows it.

**Closed** by [racing a second try](../hedging.md).
