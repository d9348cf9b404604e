# A purge was confirmed while purged records that had been put back stayed on disk

**Found by** an independent test of the operator's tools (by a model). 505a473 has it too.

**How it showed.** After a purge, a `.records` file was copied back from a backup, and the store restarted or read its folder again. A second purge succeeded, and left all of the tenant's prompts.

**Cause.** A scrub notes among the heads how many bytes it has erased, and an opening took that for proof that they were still zeros.

**Fix.** The note now only shows that no head is missing. The first new purge after an opening, or the sweep after ten minutes, reads all that has no head. A scrub reads it again afterwards, because its own writes hide another program's.

**The same mistake elsewhere.** Engines' files that were put back under a running store were missed too. A new purge now lists the files, and has the folder read again if it finds any that the store does not know.

**Tests.** `test_a_purge_erases_purged_records_that_were_put_back`, the table in `crates/server/src/store/tests/restores.rs`, and `a_purge_erases_files_that_were_put_back_under_a_running_store`.

**Cost.** The erased parts of segments are read once after each start. Each new purge lists the engines' files, and copies their numbers under the store's lock.

**Other ways.** The file's time in the note would change the format, and a copy can set that time.
