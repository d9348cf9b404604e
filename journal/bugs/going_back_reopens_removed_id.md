# A return to 0.2.0 reopened an id that was closed under a former secret

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** After a rotation, a removal and a new secret, every node went back to 0.2.0 and forward again. A file from before the rotation then served the removed tenant.

**Cause.** 0.2.0 saves the ledger without its list of former secrets.

**Fix.** A router takes that list from `ledger.kept.json`, as it does [promotions](going_back_forgets_promotion.md).

**Test.** `test_a_former_secrets_removal_outlasts_a_release_that_forgets_the_secret` in `tests/clusters/test_members.py`.

**Cost.** None.
