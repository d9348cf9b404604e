# An old purge erased other tenants' records during a restore

**Found by** an independent test of the fixes to the store (by a model).

**How it showed.** In a cluster that had ever purged a tenant, a start beside half a `.heads` file zeroed the records whose heads were missing.

**Cause.** A store did not remember that a purge had ended, so it did each again at every start. A purge erases records that have no head, since they may be anyone's.

**Fix.** The file `last-purge` holds a digest of the owners that were gone when a purge last ended. While that is unchanged, records and files with no known owner are spared for the ten minutes after an opening, and swept then. Heads that name a purged tenant are still scrubbed at once.

**Test.** `half_restored_heads_hold_up_no_old_purge_and_no_purge_erases_their_records` in `crates/server/src/store/tests/returns.rs`.

**Cost.** A new purge still erases what has no head, [after a wait](purge_beside_heads_only_restore.md), and so does the first start on a folder of an earlier release.

**Other ways.** A mark that says "a purge has begun" would be missed by a crash between the writing of the ledger and of the mark. A mark of the end fails on the safe side.
