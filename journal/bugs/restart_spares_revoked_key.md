# Restart spares revoked key

**Found by** an independent test of the second fixes to tenants (by a model). Against the last release: 9bb35fe has it too.

**How it showed.** The same, if the new router restarts before it links.

**Cause.** `is_new` is `serde(skip)`, and the roster is already saved.

**Fix.** None has been tried.

**Test.** `restart_spares_revoked_key` in `tests/test_open_tenants.py`, which is expected to fail.
