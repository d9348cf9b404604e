# Slow link revives last holder

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: not run on 9bb35fe.

**How it showed.** A router that slept through A, B, AB is unlinked for 3 s after its return, and B then hits A's prompts. A and B are keys, and a router that is replaced starts with an empty folder.

**Cause.** `Untold::waited` counts time without any link.

**Fix.** None has been tried.

**Test.** `slow_link_revives_last_holder` in `tests/test_open_tenants.py`, which is expected to fail.
