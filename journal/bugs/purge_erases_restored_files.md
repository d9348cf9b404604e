# Another tenant's purge erased engines' files that were being restored

**Found by** an independent test of the store (by a model). The [fix for files that outlived a purge](restored_records_outlive_purge.md) caused it, and no release has it.

**How it showed.** A backup was copied under a running store, engines' files before segments, and another tenant was purged meanwhile. Of 92 blocks, 10 to 68 were left.

**Cause.** The purge found the unknown files, and had the folder read again. If `segment-digest` matched, the store took it that no head could be missing, and erased them at once. Otherwise it waited 20 s, which files that kept arriving did not renew.

**Fix.** Files that have no head when the folder is read again, and that the store had not given up itself, show that segments may follow. Before a purge gives up on them, it looks at the folder once more. Anything new starts another wait.

**The same mistake elsewhere.** A purge also erased such files while their segment had only its `.records`, and only then refused to confirm. That is older. It now leaves them until the segment has both files or neither.

**Tests.** `tests/storage/test_engine_restores.py` has the three cases.

**Cost.** A purge that finds files put back without their heads is confirmed 20 to 40 s after the last one arrives. Until then the store reads its folder again every 20 s, and takes no writes while it does.

**Since then.** [One rule](restart_erases_restored_files.md) has replaced the digest and this wait.
