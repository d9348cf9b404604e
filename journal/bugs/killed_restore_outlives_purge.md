# A killed restore's draft outlived a purge

**Found by** an independent test (by a model).

**How it showed.** A restore was killed, and the store started before the disk of `blocks-v3` was mounted. A removal succeeded, while the tenant's blocks stayed in `blocks-v3/restore-draft`.

**Cause.** Only a start erased that draft.

**Fix.** Every purge erases it too, once the disk is there.

**Test.** `test_a_purge_erases_what_a_killed_restore_left_on_a_disk_that_came_late`.

**Cost.** The draft takes its room until then, or until the next start.
