# Python's garbage collector froze the tests' engines

**Found by** running the suite with 24 tests at once on seven cores.

**How it showed.** Unrelated tests failed now and then. In their logs a sound scripted engine "stopped answering" for up to 5 s, and its proxies and clients stood still with it.

**Cause.** The rig's. Engines, proxies and clients are threads of one interpreter, which also holds the SDKs and 2,100 collected tests. A full collection searched those 390,000 objects for 0.4 s of CPU, at a moment that depended on all the earlier tests. So a test that was repeated by itself rarely showed it. That time was measured, but no collection was recorded in the run that failed.

**Fix.** `tests/conftest.py` calls `gc.freeze()` once the tests are collected.

**Test.** None of its own. The run before had 11 failures, and the run after had 3, though with 20 tests at once and a quieter host. In the second, a collection took over 0.15 s only in two tests.

**Also.** Four tests waited for the words "stopped answering", which an earlier silence had already put in the log. `fall_silent` waits for one more such line.
