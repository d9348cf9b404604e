# A removal missed a late store if one of the tenant's keys had been revoked first

**Closed** by [declared identity](../identity.md). Edits no longer erase or record anything. A removal is a command that is never forgotten, and `status` counts what a deleted entry leaves. `tests/tenants/test_removals.py` tests both. What follows is from before that.

**Found by** an independent test of the operator's tools (by a model). Not in 9bb35fe.

**How it showed.** The store was late after a full restart. The router read "AB, B", and then the entry was deleted. Listed again with either key, the tenant hit all that the store had.

**Cause.** The [tombstone](late_store_misses_removal.md) had only the last list, and ends only a holder that has no other keys.

**Fix.** It has the keys of all the eight lists that the router remembers.

**What is left.** A key that was revoked while every router was down is in none of them. To the ledger, that holder is like a next one under a slow clock, which has let an old key in. Taking one shared key for enough was tried with the first fix, and erased such a holder.
If the name stays unlisted, or gets new keys, the store's cache is erased or out of reach as usual.

**Cost.** A tombstone has more keys, up to 256.

**Tests.** `so_it_does_if_keys_were_revoked_before_the_removal` in `crates/core/src/ledger/tests/edits.rs`. The next there is expected to fail.
