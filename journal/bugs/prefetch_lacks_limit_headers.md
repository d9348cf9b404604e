# A prefetch has no rate-limit headers (open)

**Found by** an independent test (by a model).

**How it shows.** A prefetch counts against limits like any request, but its answer did not say what was left.

**Cause.** It has not been traced.

**Proposed fix,** not tried. Add the headers where other answers get them.

**Test.** `test_a_prefetch_says_what_is_left_of_its_limits`, which is expected to fail.
