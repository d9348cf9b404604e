# A purge of an empty name, or of a key with its line's end, succeeded and erased nothing

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `purge "$NAME"` with the variable unset exited with 0. So did a key that was read from a file with Windows line ends, and the command printed that key.
The tenant kept its cache.

**Cause.** Any text that is neither a listed name nor a key is taken for the name of a tenant that has been removed, or without a file for some key.

**Fix.** Text that is empty, or has white space or a byte order mark at an end, is refused unless the file or the ledger has that very name.

**Rejected.** Trimming it. A purge of the removed tenant `"acme "` would then erase the living `acme`.

**Cost.** Once such a name has left the file and has been erased, purging it again fails. No request's path is touched.

**Left.** A misspelt name still succeeds, with the words "which is not in the tenants file". It cannot be told from a removed tenant of which this router's ledger has not heard.

**Test.** The first two in `tests/operations/test_slips.py`.

## The fix

- **Found by:** review.
- **How it showed:** `purge` of a misspelt name exited with 0, and the tenant kept its cache.
- **Cause:** unknown text was taken for a former tenant's name.
- **Fix:** the command exits with 1 unless the router has listed that name or knows of its removal, or `--unlisted` is given. Text that is one tenant's name and another's key is refused.
- **Test:** `test_a_purge_of_text_that_names_no_tenant_or_two_fails`.
- **Cost, and what else was weighed:** scripts that purge former tenants need the flag. The name is purged either way, so those that lack it lose nothing. Without a tenants file every text is a key, so no slip can be seen.
- **Given up,** without a tenants file. Every text is a valid key there. Even with a record of all keys ever used, a misspelt key would look just like a real one that is unused, whose purge must succeed. `test_a_purge_of_a_misspelt_key_fails_without_a_tenants_file` is expected to fail.

**Closed:** [a purge of a name that no router or store knows exits with 1](../terms.md#a-purge-of-an-unknown-name), with or without a file.
