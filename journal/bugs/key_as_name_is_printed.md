# `tenant add KEY` made a key a tenant's name

**Found by** an independent test (by a model).

**How it showed.** The command succeeded, and `tenant list` then printed the key.

**Cause.** Keys' names were checked for keys, and tenants' names were not.

**Fix.** `tenant add` refuses a name that holds one of the file's keys, or has the form of those that the commands make. The check also missed a short key that the file has only as a hash, and now hashes the whole text too.

**Cost.** None. A name that is written into the file by hand is not checked.

**Test.** `test_a_key_does_not_become_a_tenants_name` in tests/tenants/test_secrets_in_output.py.
