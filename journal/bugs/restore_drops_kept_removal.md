# A backup left out the second copy of the ledger

**Found by** an independent test (by a model).

**How it showed.** After a release before 0.2.0 had written over `ledger.json`, a backup had none of the purges that its folder still knew.

**Cause.** `ledger.kept.json` was not on the list of files that `backup` and `restore` handle.

**Fix.** It is copied, and both folders' copies are merged.

**Test.** The case `written over` of `test_a_backups_own_purges_reach_a_folder_that_has_a_ledger_without_them`.

**Cost.** One more small file in a backup.
