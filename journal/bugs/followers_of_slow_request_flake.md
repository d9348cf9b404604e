# The test of requests behind a slow one failed now and then

**Found by** the project's checks: `test_requests_behind_a_slow_one_are_answered_though_they_follow_it` failed 1 run of 20.

The product was at fault. A stalled engine goes on counting requests that have left it, which made bystanders look like the cause of its stall.
[The third fix of that bug](bystanders_follow_slow_request.md) has the figures and the test. It costs nothing.
