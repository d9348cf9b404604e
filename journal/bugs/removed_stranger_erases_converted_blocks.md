# Removing a name that never had a block erases the converted cache

**Found by** an independent test of the store (by a model). It is a regression from db27df5; 9bb35fe keeps the cache.

**How it showed.** A cluster without a tenants file was upgraded from 674b11b. A file with one name was tried, the name was replaced, and the file was given up. A client that was never listed had lost all 128 of its blocks.

**Cause.** `claim_heritage` makes every name of the first file an heir, and tenants that are named by their keys' hashes are not counted. The last heir's removal erases all blocks that name no owner (`retire` in `store/shard.rs`).

**Fix.** db27df5 was undone. Such blocks do not say whose they are, so a store cannot tell this from the removal of their real owners. By the code, the same steps still erase them in a cluster that has had a purge. A lead is to note in the ledger that the cluster has served clients without a file since its upgrade.

**Test.** `test_blocks_that_name_no_owner_outlast_the_removal_of_a_name_that_never_had_one` in `tests/test_upgrade.py`, which failed with db27df5.

**Cost.** [Removed tenants' blocks stay on disk](removed_heirs_stay_on_disk.md) again.
