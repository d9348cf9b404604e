# A salted request fitted no engine, or was refused during a restart

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** Beside a larger engine that ignores salts, a salted chat got 503 for good. While the bridge that honours salts
restarted, it got 403.

**Cause.** The ledger did not say which engines honour salts. Windows were chosen among all of them, and the need for salts was
read from the linked ones.

**Fix.** That is one of a sighting's traits. A salted request's version and window are chosen among the engines that honour
salts, whether or not they are in reach.

**Test.** `test_a_salted_chat_goes_to_the_engine_that_honours_salts_or_waits_for_it`.

**Cost.** If such engines are retired, salted requests get 503 in place of 403 for 15 minutes.
