# A router that gets no CPU refuses late

**Found by** the project's fault runs.

**How it showed.** A few waits of 10.07 to 11.0 s on older builds.

**Cause.** The deadline leaves 0.7 s of slack, and a router that does not run at that moment cannot answer. Whether that
explains those waits is not known.

**Given up,** since no fix is possible. The response can come only from the process that holds the client's connection. If that is
frozen from just after it takes a request until after the ten seconds, it could have kept them only by refusing at once.
But until the freeze, that history is the same as one with no fault, in which a refusal is a breach. So clients need a
timeout too.

**Tests.** `test_a_router_that_gets_no_cpu_at_a_deadline_refuses_in_time` in `tests/routing/test_waits.py` is expected to fail.

**Cost.** None.
