# A store that was upgraded on a full disk did not serve

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Another program filled the disk of a stopped store of 92908b1b. After the upgrade it never became ready.

**Cause.** The start waited until the earlier ledger had been copied to `ledger.old.json`.

**Fix.** The copy is made just before the ledger is written over, which already waits for room in the background.

**Test.** `test_an_upgraded_store_serves_although_it_cannot_copy_its_earlier_ledger` in `tests/storage/test_store_releases.py`.

**Cost.** Each save of the ledger first reads the file's opening.
