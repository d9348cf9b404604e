# A request behind a backlog could sleep long after room had come

**Found by** an independent reading (by a model) of [the fix for a backlog's searches](backlog_fills_a_core.md), which caused it. No release had it.

**How it would show.** A request with `max_wait_s` behind 20,000 of its tenant's could wait for 40 s after those were cancelled, or after room had come at workers that only it needed. It could not sleep past its deadline, since a pause is at most a quarter of the time left.

**Cause.** It paused for 2 ms for each request before it. That assumed that they would all be served first.

**Fix.** No pause is over 3 s. Counting only the requests that need the same workers would not have helped when they are cancelled.

**Cost.** By calculation, a backlog of 20,000 searches about 7,900 times a second. It was 3,000 with no bound, and 80,000 in 0.3.0.

**Test.** `the_last_of_a_backlog_soon_finds_room_when_those_before_it_leave`.
