# With many daily budgets, all routers stalled each other

**Found by** two independent tests (by models) of 0.3.0.

**How it showed.** 10,000 people had daily budgets on 16 routers, and four routers were paused for a second. From then on the median wait was seconds at every router, and many requests got 503. A restart did not end it. With more people it needed no fault.

**Cause.** A router that woke was sent every count by every other, each of which copied and encoded them under the lock that requests need. A router takes half a second without that lock for a pause of its own, so it too was sent everything.

**Fix.** A router [says what it lacks](../passing-counts.md), and gets only that, a page at a time. Nothing works on more than a page under the lock. Greetings, pages and `usage.json` each have a new last field, which 0.3.0 ignores.

**Tests.** `test_a_router_that_returns_is_sent_what_it_missed_and_not_every_count` counts the bytes between routers after a short pause, a long one and a restart. 0.3.0 sent 2.8 to 5.6 MB, where it allows 0.76. crates/core/src/quota/lesson_tests.rs has seeded histories of cuts and restarts.
