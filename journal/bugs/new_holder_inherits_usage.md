# A name's new holder inherits the last one's minute of usage

**Closed** by [declared identity](../identity.md). Limits count by name and id. `tests/tenants/test_accounts.py` and `tests/tenants/test_tenants.py` test it. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). It is still open.

**How it shows.** For up to a minute after a hand-over, the new holder can get a 429 for what the last one used, and sees that usage in its headers.

**Cause.** Usage is kept by the tenant's name.

**Why it stays.** Replacing a leaked key in one edit and handing the name to someone else are the same edit. The first must not give a fresh minute, and the second should. Usage by holder would also give a tenant its limit once for each
holder that lagging routers see, and a fresh minute whenever the ledger is lost. Of the two mistakes, a refusal with a retry signal is the smaller. No change was built.

**Why no fix is possible for an edit of keys.** One router has A and another has B. Either the name was handed over, or the file went "A, AB, B" and neither read AB, or the first is two edits behind.
Every node has seen the same. In the first history B must have a minute of its own, and in the others A and B must share one, or the tenant passes its limit. Caches settle that doubt by keeping the two apart, which here is the unsafe side.

A name that was removed and is listed again within the minute could be told apart. That takes a new call between arbiters, or a holder in `usage.json`, and so a change of the wire or of a stored format. It was not built.

**Cost.** None, since nothing was changed.

**Test.** `test_a_names_new_holder_has_a_minute_of_its_own` is expected to fail.
