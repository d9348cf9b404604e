# A restore beside a dead link left a store that never started

**Found by** an independent test (by a model).

**How it showed.** `blocks-v3` linked to a folder that a new disk lacked. The restore committed, and every later start and restore failed with "Invalid cross-device link".

**Cause.** "Not found" was taken for "on the same disk", so the files were gathered where no rename could bring them home.

**Fix.** A restore refuses a dead link before it begins, and a committed one erases nothing while a link is dead. If the files turn out to be on another disk, they are copied, which also frees a folder that was left in this state.

**Test.** `a_restore_fills_a_new_disk_and_changes_nothing_beside_a_dead_link` and the test after it, in `crates/store/src/tests/absent.rs`.

**Cost.** None.
