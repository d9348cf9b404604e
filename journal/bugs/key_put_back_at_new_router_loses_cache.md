# Key put back at new router loses cache

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** The same edits, with the router replaced only at the second AB. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `follow` leaves B dropped, and `edit` restores only doubted keys.

**Fix.** [Trails](revoked_key_inherits_cache.md) replace doubted keys. A key that is listed beside the holder's is the holder's, whatever it was before.

**Cost.** That of [the trail of claims](../holders-trail.md), which has since replaced those trails: a few rotations beside a lagging or killed router start an empty cache.

**Test.** In `tests/tenants/test_holders.py`.
