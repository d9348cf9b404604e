# One cancelled request made an outage

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** A user left during the compute of their own prompt, on an idle engine of 3,000 tokens a second.

**Cause.** A request's own work was reckoned at the stand-in's pace, and one request could be half of all.

**Fix.** It is reckoned at the mean pace that the model's workers report, and the wait that `max_wait_s` adds is allowed. A single time-out does not change the verdict. The slowest worker's pace was not taken, since one sick worker would then hide every time-out.

**Test.** `test_clients_that_leave_during_their_own_compute_have_not_timed_out` in `tests/operations/test_monitoring.py`.

**Cost.** A lone client that times out less than twice in ten seconds does not show in the verdict.
