# Slow grammars held up others at an idle engine

**Found by** an earlier independent check of engines (by a model).

**How it showed.** Twelve requests whose schemas took 5 s to compile kept another tenant's tiny prompt waiting, and some were refused.

**Cause.** The bridge gives its engine 0.2 s of short prompts at a time. Those that waited beside the scheduler went on filling that window.

**Fix.** An overdue turn leaves the window if the engine says that it runs nothing.

**Test.** `requests_that_wait_in_an_idle_engine_for_their_grammars_hold_up_no_others`.

**Beside other answers** such requests looked like a lack of seats, so the bridge took the engine for full with as few as it ran. Now a probe is sent behind any overdue turn while requests wait. One that it passes leaves the window too, and is taken off the count that shows a full engine. That needs no gauge of vLLM's own. The tests are `test_requests_that_wait_for_their_grammars_beside_an_answer_hold_up_no_others` and `slow_grammars_beside_answers_are_not_taken_for_a_lack_of_seats`, whose engine now answers probes.

**Cost.** The probe. Each window of slow requests still holds others up for about a second, until it has been passed.
