# A restart gave every session to a canary at 0%

**Found by** an independent test (by a model).

**How it showed.** After `up` restarted, v2 answered 42 of 123 requests while v1's healthy engine took its trial.

**Cause.** A bridge reported its first trial as a failed health check, and routers lend such a version's sessions out after 2 s.

**Fix.** Health no longer includes the trial, so the version counts as stalled and keeps its sessions.

**Test.** `test_a_version_keeps_its_sessions_during_its_new_bridges_trial`.

**Cost.** Requests get a retryable refusal if the trial outlasts their deadline.
