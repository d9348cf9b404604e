# The only tenant was deleted, and its key still worked

**Found by** an earlier check of the documented promises.

**How it showed.** Ten seconds after the file had become a comment, the key got a 200.

**Cause.** A file with no tenants counted as a bad one, so that a rewrite in place would not lock everyone out. The earlier tenants stayed.

**Fix.** It is a valid reading, and refuses every key. It erases nothing, since it is the likeliest accident. If it is blank it ends no
request either, as a script may have opened it and not yet written. A router still refuses to *start* with such a file.

**Cost.** A slow rewrite in place refuses keys while the file is empty, as it already did while the file lacked them.

**Tests.** `test_the_last_tenants_key_is_refused` in `tests/tenants/test_tenants.py`, and `a_file_that_keeps_changing_or_has_no_tenant_revokes_keys`.
