# A spent budget refuses just after midnight (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** At 00:00:00.1, 8 of 8 routers gave 429 with `x-should-retry: false` and a reset of 86,399 s. A second later they served.

**Cause.** `Period::second` rounds the day's end to a second of the host's boot clock, up to 1 s after midnight. The refusal's wait is by the wall clock.

**Proposed fix,** not tried. Put the day's date in the account's name.

**Test.** `test_a_spent_budget_is_new_at_midnight`, which is expected to fail.
