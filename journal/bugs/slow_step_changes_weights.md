# One slow step gave a version's sessions the other weights

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** During a step of 6 s on a version's only engine, its sessions were answered by the other version. So they were
while its salts were tried again. Once, on a crowded machine, the test of a mixed fleet got the other version's answer during a bridge's pause.
That did not repeat on one core beside 4 or 16 busy loops, with or without the fix, so its cause is inferred: one engine of the version was paused while the other was being tried.

**Cause.** An engine that had not stepped for 3 s, had no lease or was being tried [counted as down](silent_version_refuses_sessions.md).

**Fix.** Such a version is *quiet*. A request waits for it until 2.5 s before its deadline, and only then moves. A bridge's own word that its engine
is down counts after 2 s, since it says that for a moment after a pause of its own.

**Tried first.** Keeping the sessions for the 30 s until the bridge calls the engine down gave a hung engine's sessions 429 beside idle engines.

**Second fix.** A step that outlasts a request's wait cannot be told from a hang, and the first fix guessed at a hang. But other weights are a wrong answer, and a 503 is not.
So a version whose bridge has its lease, and whose engine passes its health checks, now keeps its sessions for good. The deadline's rule is left for a lapsed lease or a failed check.
Looking only at `Load::stalled` would have moved the fault from 7 s to 30 s, when the bridge calls such an engine down, so the load now says `is_healthy` too.

**Tests.** `test_a_step_that_outlasts_a_requests_wait_does_not_give_it_other_weights`, `test_the_sessions_of_a_version_whose_scheduler_hangs_move_once_its_health_check_fails`
and `a_request_leaves_its_version_only_for_a_lapsed_lease_or_a_failed_health_check`.

**Cost.** If every engine of a version hangs behind a sound health check, its sessions are refused until one is restarted, or the bridges are stopped.
