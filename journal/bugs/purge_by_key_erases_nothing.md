# `purge KEY` erased nothing, and wrote the key to three files

**Found by** an earlier check of the documented promises.

**How it showed.** Without a tenants file a client knows only its key. A purge of it succeeded, the prompt still hit, and the key was in
the router's log and in two ledgers.

**Cause.** The text was taken for a name, and ledgers kept names.

**Fix.** A key stands for its tenant, as in `/explain`. A key that has left the file is refused. The ledger keeps only a hash of a name, and
the log has only names that are known to be names. Without a file, a key of 16 hexadecimal digits looks like a name, so both are purged.

**Cost.** None.

**Test.** `test_a_purge_by_key_erases_its_tenant_and_writes_the_key_nowhere` in `tests/clusters/test_purges.py`.
