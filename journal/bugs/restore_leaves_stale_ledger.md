# A restore under a running store left the backup's ledger for good

**Found by** an independent test of the operator's tools (by a model). 9bb35fe has it too.

**How it showed.** A backup was copied over a running store, and later every node was killed and the routers lost their folders. A purge and a rotation from after the backup were forgotten.

**Cause.** A node wrote its ledger only when that differed from its memory of the last write.

**Fix.** It looks at the file's size and date every second, and writes it again if it now holds an older ledger.

**Left alone.** A file that is missing or half copied, and one that knows something which the node does not. That may be the only copy, and the next start reads it. The next change to the ledger replaces any of them, as before.

**Test.** `test_a_purge_outlasts_an_older_ledger_that_is_restored_under_a_running_store` in `tests/clusters/test_purges.py`.

**Cost.** One `stat` each second on routers and stores.
