# A router that gets no CPU refuses late

**Found by** the project's fault runs.

**How it showed.** A few waits of 10.07 to 11.0 s on older builds.

**Cause.** The deadline leaves 0.7 s of slack, and a router that does not run at that moment cannot answer. Whether that
explains those waits is not known.

**Fix.** Open. No router can fix it, since only its client is running, and so clients need a timeout too.

**Tests.** `test_a_router_that_gets_no_cpu_at_a_deadline_refuses_in_time` in `tests/test_waits.py` is expected to fail.

**Cost.** None.
