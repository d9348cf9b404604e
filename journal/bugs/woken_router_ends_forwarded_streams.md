# A router that woke ended its forwarded streams

**Found by** an independent test (by a model).

**How it showed.** After a pause of 13 s, in which the home's router restarted, 6 of 12 streams ended with an error.

**Cause.** The first router counted its own pause as the stream's wait.

**Fix.** The wait begins again when it wakes.

**Test.** `test_a_router_that_stood_still_past_a_streams_deadline_takes_it_to_another_home`.

**Cost.** None.
