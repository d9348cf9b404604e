# A quiet tenant's long prompt does not fit a small worker's reserve (open)

**Found by** `hog-long-answers` in the fault check, at 656a442 and again at 5850f79a.

**How it shows.** After 28 s of one tenant's long answers, four prompts of 36,000 tokens from another tenant were refused after 9.3 s. Such prompts were being served by only 3 of the 20 workers, and waited up to 8.6 s there. Short prompts were all answered.

**Cause.** Heavy tenants leave a thirteenth of a worker's memory free. The check's workers have 20,000 blocks, so that is 1,538 blocks, and the prompt needs 2,250. It fits only where the flood's last answer happened to leave more, which is why most runs pass.
A thirteenth holds a prompt of 45,000 tokens from 36,600 blocks up. The default worker has 200,000.

**A fix, not taken.** 5f5ee243 makes the reserve of memory as large as that prompt, up to a seventh of the worker. The test passes with it, and three rounds of `hog-long-answers` refused nobody with room. Most rounds pass without it too, so only the test shows the gain.
It costs a heavy tenant up to 7% of a small worker's memory. It changes admission, and came too late in 0.3.0 for the overload benchmarks to be run again.

**Test.** `test_a_quiet_tenants_long_prompt_fits_beside_long_answers_on_a_small_worker` in `tests/overload/test_fairness.py`, which is expected to fail.
