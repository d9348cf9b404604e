# Early request spares revoked key

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: 9bb35fe has it too.

**How it showed.** A, AB, then A at a replaced router that refuses one request (503) before it links. B later gets the name, and hits A's prompts. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** The request enrols a rival holder, which uses up `Sighting::is_new` before the real holder is heard of.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace doubted keys. A router enters its readings in each holder that it meets, whatever it has begun itself.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** In `tests/tenants/test_holders.py`.
