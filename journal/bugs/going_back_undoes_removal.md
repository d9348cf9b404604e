# One start of 92908b1b undid a removal

**Found by** an independent test (by a model).

**How it showed.** The removed key worked again after that release had run once on the folder.

**Cause.** It reads the newer `ledger.json` as empty, and writes over it.

**Fix.** Each command is also saved in `ledger.kept.json`, which is merged in when `ledger.json` is an earlier release's.

**Test.** `test_a_removal_outlasts_an_earlier_release_that_writes_over_the_ledger` in `tests/clusters/test_members.py`.

**Cost.** A purge or share writes the ledger twice. While the old release runs, it knows nothing of the removal.
