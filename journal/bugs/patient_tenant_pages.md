# An alert paged for waits that a tenant had asked for

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Answers within `max_wait_s = 60` counted as late.

**Cause.** Each wait was compared with 10 s.

**Fix.** It is compared with the tenant's own limit.

**Test.** The test of late first tokens in `crates/server/src/router/metrics/tests.rs`.

**Cost.** None.
