# A full engine never teaches its end token

**Found by** an independent test of 41aeeb1 (by a model).

**How it showed.** On a live vLLM that stayed full, each unstreamed call took about a second more, and a whole call that ended on its last token was reported as `length`.

**Cause.** The trial of an end token is dropped after a second, and its guess is not remembered. So each call waits for a new trial, and one at its limit is taken to have run out.

**Fix.** None was tried. The trial could finish in the background. 41aeeb1 stays, because without it a cut call was passed on as whole, which is worse.

**Test.** `test_a_whole_call_at_its_limit_is_finished_on_an_engine_that_is_always_full`, which is expected to fail.

**Cost.** This is a regression from 7e7d1f8. Calls took 2.2 to 3.2 s against 1.4 to 1.8 s, and one at its limit has to be asked for again. It lasts until one trial is answered within a second.
