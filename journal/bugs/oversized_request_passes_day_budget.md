# A day's first request passes any budget (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** With 1,000 output tokens a day, the day's first request was served 100,000. After a request for one token it was refused.

**Cause.** `Arbiter::judge` caps an estimate at the limit, for a day as for a minute.

**Proposed fix,** not tried. Cap it only for minutes. The refusal should give both numbers, and promise no room at midnight.

**Test.** `test_a_days_first_request_is_refused_if_it_is_larger_than_the_budget`, which is expected to fail.
