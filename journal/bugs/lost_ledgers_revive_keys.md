# Removed keys work again once every ledger is lost (no fix)

**Found by** design, while deciding [when a router may serve](../catching-up.md).

**How it shows.** Every router's and store's folder is lost, and no worker runs on with a copy. The operator runs `init` with the old id, and gives routers a tenants file that still has a removed entry. Its keys work.

**Why it has no fix.** Take two histories, with a backup of the tenants file and the secrets at the same moment. In one a tenant is then removed, and in the other it is not. Both lose every ledger, and restore the backup. Every byte that any node can read is then the same, so a router must take that key in both or in neither. Taking it in neither means that no key in a restored file ever works.

**What limits it.** No such router serves until an operator runs `init`, whose help says this. `up` [no longer does that by itself](rebuilt_first_host_splits_cluster.md) beside an old secret. `tenant remove` deletes the entry, so the current file is safe unless `--keep-entry` was given.

**Not built.** `tenant remove` also notes the closed term in `.FILE.terms`, which routers could read. That would help only where that file outlives the ledgers, and only the routers of its host.

**Test.** `test_a_removed_key_stays_closed_if_only_the_tenants_files_folder_is_left`, which is expected to fail. It shows `lost_ledgers_revive_keys` in the one case that a fix could reach, where that note is left.
