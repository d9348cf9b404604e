# Stale new router erases rotated tenant

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not in 9bb35fe.

**How it showed.** One router has AB. A replaced one starts on the stale A, and reads B before the first does: the cache is lost. With its folder kept, it is not. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** B is doubted, so "A to B" drops every key.

**Fix.** None has been tried.

**Test.** `stale_new_router_erases_rotated_tenant` in `tests/test_open_tenants.py`, which is expected to fail.
