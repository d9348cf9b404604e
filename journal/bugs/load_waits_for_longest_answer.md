# load waited in silence, and Ctrl-C threw the run away

**Found by** an earlier check, and again by an independent test of the operator's tools (by a model).

**How it showed.** Two runs of sessions with paced answers printed nothing for 11 minutes, and then only "interrupted". One answer of 16,000 tokens takes 320 s.

**Cause.** A step waits for every answer, and an interruption was an error that unwound the whole run.

**Fix.** It says how many answers are left. An interruption cuts the step short, counts the open requests as failed with that cause, and goes on to the check and the report. Leaving them out would flatter the waits, since they are the slowest.

**Test.** `test_an_interrupted_run_reports_the_answers_that_it_has` in `tests/routing/test_load.py`.

**Cost.** Stopping at once takes a second Ctrl-C.
