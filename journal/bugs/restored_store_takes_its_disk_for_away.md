# A restored store waited for a disk that had been given up

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A store got a new `blocks-v3`, and was backed up before it had saved anything there. After a restore, it took no engine's block and confirmed no purge.

**Cause.** A restore deletes the mark, and relies on the backup's files as proof. These heads named only lost files.

**Fix.** A restore of such a backup makes `new-disk` as part of its commit.

**Test.** `a_backup_whose_heads_name_only_lost_files_restores_to_a_working_store` in `crates/store/src/tests/absent.rs`.

**Cost.** The heads of a backup without engines' blocks are read once more.
