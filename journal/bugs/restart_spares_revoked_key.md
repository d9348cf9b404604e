# Restart spares revoked key

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: 9bb35fe has it too.

**How it showed.** The same, if the new router restarts before it links.

**Cause.** `is_new` is `serde(skip)`, and the roster is already saved.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace doubted keys. The router saves its readings and its place with each holder, so a restart changes nothing.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** In `tests/tenants/test_holders.py`.
