# A damaged ledger kept a store from being restored

**Found by** an independent test (by a model). It was a regression.

**How it showed.** `restore --replace` exited with 1 if the folder or the backup had a damaged `ledger.json` or `owners.json`, and named a temporary file.

**Cause.** Damage had become an error, and only a start set such files aside.

**Fix.** A restore sets them aside too, in its draft. The purges come from `ledger.kept.json`.

**Test.** The case `damaged` of `test_a_backups_own_purges_reach_a_folder_that_has_a_ledger_without_them`.

**Cost.** None.
