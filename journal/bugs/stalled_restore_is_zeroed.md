# A purge zeroed other tenants' records if a restore stalled for 20 s

**Found by** reading the code for [an earlier fix](purge_beside_heads_only_restore.md), which left it.

**How it showed.** Half of a `.heads` file had been copied back when a tenant was purged, and the rest came 25 s later. Two of another tenant's four prompts were zeros.

**Cause.** Purges had a clock of their own. It was short because a crash also leaves records without heads, and the store could not tell those from a copy.

**Fix.** Purges wait out the same ten minutes as [everything else that has no head](restart_erases_restored_files.md), unless there is evidence of another cause:

| Evidence | Then |
|---|---|
| The mark `appending` names the place at which the heads end, so a kill came between a batch's records and its heads | The opening erases those records |
| An entry is all there and fails its checksum, and that accounts for all that is missing | A purge erases its records at once |
| Some heads in the folder are corrupt in that way, and more is missing | A purge waits 20 s, as before, for a repair that is under way |

**Tests.** `test_a_new_purge_waits_for_heads_that_are_being_restored`, and `crates/server/src/store/tests/headless.rs`. The seeded model now lets time pass only after a power cut. On real processes we also let a copy stall for nine minutes, abandoned one, and had `strace` kill a store between its two writes.

**Cost.** Two small writes for each batch. After a power cut, or a restore from a backup of a running store, a new purge erases its tenant's known records at once, but may be confirmed only after ten minutes.

**What is left: `abandoned_restore_is_erased`.** A copy that stands still for ten minutes leaves the very bytes that a power cut or a truncation does, and nothing in a record names its tenant. So a store must either erase them in the end, or never confirm a purge again. It erases them. `a_purge_spares_records_however_long_the_copy_of_their_heads_stalls` is expected to fail.

**Other ways.** One clock with no regard to corruption would have failed every purge for ten minutes after a start on a damaged disk. No wait at all beside corruption would have broken the commonest restore, which is the repair of such a disk. A lease on the file shows whether a copier has it open, but not between two files, nor on a network's file system.

**Since then.** Records have [tags](abandoned_restore_is_erased.md), so all this concerns only those of earlier releases.
