# One slow step gives a version's sessions the other weights

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** During a step of 6 s on a version's only engine, its sessions were answered by the other version.

**Cause.** An engine that has not stepped for 3 s [counts as down](silent_version_refuses_sessions.md), since a slow step cannot
be told from a hang until it ends.

**Fix.** None yet. Keeping the sessions until the bridge calls the engine down, after 30 s, cured this. But the sessions of an
engine that had really hung then got 429 beside idle engines, so it was undone. A request could keep its version until its
deadline is near, and only then move.

**Test.** `test_one_slow_step_does_not_give_a_versions_sessions_other_weights`, which is expected to fail.

**Cost.** None.
