# Rolled back rotation loses cache

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** One router, replaced at each step of A, AB, A, AB, B: the tenant loses its cache. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** The rollback doubts B, and `Holder::follow` never restores a key that it `has_had`.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace doubted keys. Each new router's file is the next step, and each overlaps the one before.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** In `tests/tenants/test_holders.py`.
