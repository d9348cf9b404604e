# A router that missed a rotation before the upgrade costs the tenant its cache

**Closed** by [declared identity](../identity.md). Only a migrated entry reaches an earlier release's cache, whenever its store joins. `tests/versions/test_upgrade.py` tests it. What follows is from before that.

**Found by** an independent test of upgrades (by a model).

**How it shows.** A key is rotated under an earlier release while one router is down. Both routers are then upgraded with their folders, and the new key hits nothing.

**Cause.** The stale folder says "A" and the file "B", which is a hand-over during the upgrade. The other router's trail is only "B", and has no step that would explain it.

**Tried and undone.** A router whose old roster has none of the file's keys claimed nothing, and left the cache to another router's claim. That keeps the cache here. It also gives it away in the history below,
and no longer erases it after a plain hand-over during the upgrade.

**Why no fix is possible.** Take two histories under the earlier release, each with one router stopped at the first list:

| The file | Stopped router's folder | Running router's folder | The file at the upgrade | B must |
|---|---|---|---|---|
| A, AB, B | A | B | B | hit |
| B, AB, A | B | A | B, a new holder | miss |

Both were run on 9bb35fe's own programs. The two pairs of folders were the same, apart from times and checksums: a roster has only the last keys, and the ledger nothing of a rotation. Nothing says which router was the stopped one,
and blocks name no key. Files' dates would, but a copy or a wrong clock would then cause a leak. A leak is worse than a cold cache. The upgrade step, deleting the folders of routers that were not running, supplies the missing fact.

**Test.** `an_old_roster_that_missed_a_rotation_does_not_spoil_it` in `crates/core/src/ledger/tests/upgrade.rs`, which is expected to fail. The next test there is the second history.
