# One slow step gave a version's sessions the other weights

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** During a step of 6 s on a version's only engine, its sessions were answered by the other version. So they were
while its salts were tried again. Once, on a crowded machine, the test of a mixed fleet got the other version's answer during a bridge's pause.
That did not repeat on one core beside 4 or 16 busy loops, with or without the fix, so its cause is inferred: one engine of the version was paused while the other was being tried.

**Cause.** An engine that had not stepped for 3 s, had no lease or was being tried [counted as down](silent_version_refuses_sessions.md).

**Fix.** Such a version is *quiet*. A request waits for it until 2.5 s before its deadline, and only then moves. A bridge's own word that its engine
is down counts after 2 s, since it says that for a moment after a pause of its own.

**Tried first.** Keeping the sessions for the 30 s until the bridge calls the engine down gave a hung engine's sessions 429 beside idle engines.

**What remains.** A step that outlasts a request's whole wait cannot be told from a hang in time. That request gets the other version.
Up to its deadline the two engines send the same bytes, so any rule that refuses it also refuses a hung engine's sessions beside idle engines, which
`test_the_sessions_of_a_version_whose_scheduler_hangs_go_to_the_other` forbids. `test_a_step_that_outlasts_a_requests_wait_does_not_give_it_other_weights` is expected to fail.

**Tests.** `test_one_slow_step_does_not_give_a_versions_sessions_other_weights` and `a_request_with_time_to_spare_leaves_its_version_only_if_that_is_known_to_be_down`.

**Cost.** If every engine of a version hangs or is cut off, its requests wait about 7 s, until the bridge calls it down or its link closes.
