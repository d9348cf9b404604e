# A backup succeeded without the engines' blocks

**Found by** an independent test (by a model).

**How it showed.** `blocks-v3` linked to a disk that was away. `store backup` exited with 0, and restoring that backup erased all 64 real files.

**Cause.** A folder that was not found was listed as empty.

**Fix.** A backup lists only a folder that is [proved to be the store's](purge_misses_unmounted_disk.md). It reads the heads for that, and writes nothing, so snapshots of any release work.

**Test.** `a_backup_fails_without_the_disk` in `crates/store/src/tests/absent.rs`.

**Cost.** A backup reads the heads twice.
