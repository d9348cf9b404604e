# An engine that does not tell its window never became ready

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** A sound server with a window of 8,192 tokens refused the bait of 9,600, and its trial started again for ever.

**Cause.** An unknown window was taken for an endless one, and the 400 for a passing failure.

**Fix.** If the engine refuses a trial's prompt and then takes its first token alone, later prompts keep to half of that length until the engine may have been replaced.
The second request keeps a 400 with another cause from shrinking the trial to nothing.

**Test.** `test_an_engine_that_does_not_tell_its_window_is_tried_within_it`.

**Cost.** Half a second for each halving, and a bait that may be only half of the window.
