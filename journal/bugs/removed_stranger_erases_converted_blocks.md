# Removing a name that never had a block erases the converted cache

**Found by** an independent test of the store (by a model). It is a regression from db27df5; 9bb35fe keeps the cache.

**How it showed.** A cluster without a tenants file was upgraded from 674b11b. A file with one name was tried, the name was replaced, and the file was given up. A client that was never listed had lost all 128 of its blocks.

**Cause.** `claim_heritage` makes every name of the first file an heir, and tenants that are named by their keys' hashes are not counted. The last heir's removal erases all blocks that name no owner (`retire` in `store/shard.rs`).

**Fix.** db27df5 was undone, but the same steps still erased the blocks in a cluster that had had any purge. Now no removal erases them. Every heir must have been purged by name, and the ledger notes whether a router has ever run without a file, in which case there are heirs that it cannot list.

**Tests.** `test_blocks_that_name_no_owner_outlast_the_removal_of_a_name_that_never_had_one` and `test_blocks_that_name_no_owner_outlast_a_purge_of_those_who_never_had_one` in `tests/versions/test_upgrade.py`.

**Cost.** [Removed tenants' blocks stay on disk](removed_heirs_stay_on_disk.md) until their names are purged. A cluster that has run without a file needs `--purge-unowned`.

**What is left.** An operator who upgrades straight to a wrong file, and purges every name in it, erases the blocks. That is just what purging all of their real owners looks like.
