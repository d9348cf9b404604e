# Key put back at new router loses cache

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** The same edits, with the router replaced only at the second AB. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `follow` leaves B dropped, and `edit` restores only doubted keys.

**Fix.** None has been tried.

**Test.** `key_put_back_at_new_router_loses_cache` in `tests/test_open_tenants.py`, which is expected to fail.
