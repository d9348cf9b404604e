# A migration took the ids of an earlier cluster secret

**Found by** an independent test (by a model).

**How it showed.** `up` had once run with two routers, and then with one and a new secret. `tenant migrate` reported three caches kept, and none hit.

**Cause.** Each node's folder was believed about its own secret, and the unused router's holders were the older.

**Fix.** In a folder of `up`, only nodes with the secret of the first router count, since that one always runs. Other folders that disagree are refused.

**Test.** `folders_of_an_earlier_secret_are_passed_over_under_up_and_otherwise_refused` in `crates/api/src/tenants/migration/tests.rs`.

**Cost.** None.

**Other ways.** `cluster.secret` cannot decide, because `up` may have been given another file.
