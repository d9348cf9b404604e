# A worker with hundreds of tenants in its queue never caught up

**Found by** `test_many_tenants_first_requests_get_nobody_refused`, which failed once on starved cores.

**How it showed.** 800 requests a second, each of another tenant, took 10 ms each. After the worker was stopped for one second they took 5 to 9 s for as long as they kept coming, and some got 429. It then answered about a tenth as many as before.

**Cause.** Not the ledger. To choose each job, and for each report of its load, the worker grouped its queue by tenant with a search of the groups for every job. That was 78% of its CPU, and grew with the square of the queue. Bridges use the same code.

**Fix.** Groups past the first 16 are found in a table. The order is as it was. After the same stop, waits are back to 20 ms within two seconds.

**What is left.** A job still costs time in proportion to the queue. The test needs about 1.7 cores in a development build, and still fails on two that it shares with three busy loops or a compiler.

**Cost.** A table is built for each choice while over 16 groups wait.

**Test.** `the_next_job_of_very_many_tenants_is_soon_found` in `crates/core/src/scheduler/tests.rs`.
