# Slow link revives last holder

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not run on 9bb35fe.

**How it showed.** A router that slept through A, B, AB is unlinked for 3 s after its return, and B then hits A's prompts. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `Untold::waited` counts time without any link.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace the wait. The sleeper's "A, AB" is accounted for by "A, B, AB", which is broken, whenever the two meet.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** In `tests/tenants/test_holders.py`.
