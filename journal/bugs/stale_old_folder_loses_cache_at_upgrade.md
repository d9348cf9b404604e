# A router that missed a rotation before the upgrade costs the tenant its cache (open)

**Found by** an independent test of upgrades (by a model).

**How it shows.** A key is rotated under an earlier release while one router is down. Both routers are then upgraded with their folders, and the new key hits nothing.

**Cause.** The stale folder says "A" and the file "B", which is a hand-over during the upgrade. The other router's trail is only "B", and has no step that would explain it.

**Not tried.** A trail that opens with keys from an old roster could account for one that comes to those keys. That changes how trails merge, so it needs the seeded histories to cover upgrades first.

**Test.** `an_old_roster_that_missed_a_rotation_does_not_spoil_it` in `crates/core/src/ledger/tests/upgrade.rs`, which is expected to fail.
