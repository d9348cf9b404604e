# An interrupted `load` called its open requests failures

**Found by** an independent test of the operator's tools (by a model), in the fix of `load_waits_for_longest_answer`.

**How it showed.** After Ctrl-C on an idle fleet with long answers, the report said that 14 of 20 requests had failed, and that the median first token was endless.

**Cause.** The requests that `load` itself gave up were recorded like those that the cluster broke off.

**Fix.** They are left out of the figures, and a warning counts them. The slowest are the likeliest to be left out, so such a run is never called sustained.

**Test.** `test_an_interrupted_run_reports_the_answers_that_it_has` in `tests/routing/test_load.py`.

**Cost.** None.
