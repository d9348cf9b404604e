# Lagging router restores revoked key

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: 9bb35fe has it too.

**How it showed.** AB, then A at a replaced router, which refuses B. Another router's file skips from AB to B, and B hits A's prompts. So the advice in operations.md ("let a revocation reach a running router") is not enough. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `edit` restores a doubted key; this is the price of doubting and not dropping.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace doubted keys. The new router's A and the other's B end two trails, and keys reach a cache only if all trails lead to them.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** In `tests/tenants/test_holders.py`.
