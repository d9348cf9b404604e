# A purge of an empty name, or of a key with its line's end, succeeded and erased nothing

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `purge "$NAME"` with the variable unset exited with 0. So did a key that was read from a file with Windows line ends, and the command printed that key.
The tenant kept its cache.

**Cause.** Any text that is neither a listed name nor a key is taken for the name of a tenant that has been removed, or without a file for some key.

**Fix.** Text that is empty, or has white space or a byte order mark at an end, is refused unless the file or the ledger has that very name.

**Rejected.** Trimming it. A purge of the removed tenant `"acme "` would then erase the living `acme`.

**Cost.** Once such a name has left the file and has been erased, purging it again fails. No request's path is touched.

**Left.** A misspelt name still succeeds, with the words "which is not in the tenants file". It cannot be told from a removed tenant of which this router's ledger has not heard.

**Test.** The first two in `tests/test_slips.py`.
