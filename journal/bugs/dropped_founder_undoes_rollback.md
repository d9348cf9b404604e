# Dropping `--founder` undid a rollback

**Found by** an independent test (by a model).

**How it showed.** After `share v2=0` and a restart of every node, the canary had the share of its bridges' flag again.

**Cause.** Shares lay inside the models' definitions, which are dropped when a founder first starts as a router that joins.

**Fix.** They have a table of their own, which every folder keeps. Each definition still has a copy for nodes of 0.2.0.

**Test.** `test_a_rollback_outlasts_a_restart_of_all` in `tests/clusters/test_members.py`.
