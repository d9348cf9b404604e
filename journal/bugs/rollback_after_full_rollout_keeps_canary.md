# A rollback left half of the traffic on the bad version

**Found by** an independent test (by a model).

**How it showed.** After `share v1=0 v2=100`, `share v2=0` succeeded, and v2 answered 91 of 180 requests.

**Cause.** With every version at 0%, any engine could answer any request.

**Fix.** `share` refuses to put every running version at 0%. A version that runs alone may still be rolled back, for when the others return. If that state arises anyway, one version takes every session, by [the order of precedence](second_canary_takes_every_session.md), and `share` prints which.

**Test.** `test_a_rollback_that_leaves_no_version_any_sessions_is_refused`.

**Cost.** That rollback must name the version that takes over.

**What failed, or was rejected.** Giving the sessions to the one version that the command did not name. That may be an older canary which was rolled back too.
