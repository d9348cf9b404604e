# Stale new router erases rotated tenant

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** One router has AB. A replaced one starts on the stale A, and reads B before the first does: the cache is lost. With its folder kept, it is not. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** B is doubted, so "A to B" drops every key.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace doubted keys. The blocks are no longer erased, since the first router does not consent.

**What cannot be fixed.** They stay out of reach. If the file went "A, AB, A, B", the new router was up to date and the first skipped the revocation, every node sees
exactly the same, and a hit would be [a leak](lagging_router_restores_revoked_key.md).

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** `stale_new_router_erases_rotated_tenant` in `tests/tenants/test_holders.py`, which is expected to fail.
