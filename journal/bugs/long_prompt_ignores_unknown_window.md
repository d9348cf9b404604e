# A long prompt went to an engine that was known to be too small

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** Beside an engine that told no window, half of the long prompts got the small engine's 400.

**Cause.** The need was capped at the largest known window.

**Fix.** It is not capped if the prompt fits no known window and some engine tells none.

**Test.** `test_a_prompt_that_fits_no_known_window_goes_where_none_is_known`.

**Cost.** None.
