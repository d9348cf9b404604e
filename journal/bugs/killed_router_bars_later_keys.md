# A router that is killed while it disagrees costs the tenant its cache at a later rotation

**Closed** by [declared identity](../identity.md). Every version of a rotated entry has one id, so it does not matter which a router reads. The first two tests of `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** the ledger's own tests, as the price of [the fix for four leaks](../holders-trail.md).

**How it shows.** A router's last list is A. It is killed, and no router takes its address. The others have AB, which it had heard of and not yet read, or they put back a B that had gone. Once A is removed, B starts with an empty cache. It happens once.

**Why no fix is possible.** The killed router may be the only one whose file was up to date, and then A was the list after [B's revocation](stale_file_restores_revoked_key.md). No node can tell a killed router from one that is cut off.
A router that is stopped with SIGTERM, or replaced at its address, costs nothing. Nor does a killed one that agreed with the others, if later edits add only new keys.

**Looked at again.** Giving up a silent router's claim after an hour would bring the cache back, and would give it to B in the twin, only later. It was not built.

**Cost.** None, since nothing was changed.

**Test.** `routers_that_are_killed_at_every_edit_keep_a_cache_while_keys_overlap` in `crates/core/src/ledger/tests/lags.rs`, which is expected to fail.
