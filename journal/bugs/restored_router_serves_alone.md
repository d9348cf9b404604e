# A router on a backup of its folder serves while it is alone

**Found by** design, while deciding [when a router may serve](../catching-up.md).

**How it showed.** A router's folder is put back from a backup that is older than a removal, and its tenants file has the key again. Every store and other router is down. After 2 s the router takes that key, until one of them returns.
The same happens to [a new router of which nobody is left to know](unheard_router_is_not_awaited.md).

**A first fix, for most backups.** This page first said that no fix exists. That overlooked what the file system knows, by which [stores already tell their copies](../store-copies-of-disks.md). A router writes its ledger as a new file, so that is never born after its last write. A copy that keeps times always is. A router on such a copy no longer serves alone, nor offers its listing to others as proof. It waits for a store or a router that has a ledger.

| How the ledger came | Born after its last write |
|---|---|
| Written in place, then renamed with its folder, or given to another owner | No |
| `cp -a`, `tar`, or `cp -p` over the current file | Yes |
| `cp -r` | No |

We considered the stores' way, a file with the folder's inode. It would catch `cp -r` into a new folder, but miss any backup that is unpacked into the existing one, as on a mounted volume. It would also add to the stored format.

**A wrong first version** waited for a *listed* member, as a router with an empty folder does. A test that moves a whole folder of `up` by `tar` then never became ready, since the stores' copies count as new disks. So any copy's word ends the wait, and a cluster that is wholly put back from a backup serves what that backup knew.

**The second version** still hung an `up` whose folder was moved without its stores' blocks, as an independent test (by a model) found. An empty store has no ledger, so the router waited for that store's former disk. The wait now also ends once a node runs under the name of every listed member. An empty store of another name does not end it. The price is that a store whose volume failed to mount counts too, as a restored one already did. `test_a_cluster_that_is_moved_without_its_stores_blocks_serves_once_that_store_runs` has both.

With `--stores 0` and no store's folder, such an `up` still waits, since that looks like a dead store. `node forget --admin` ends the wait. These needed no command: `chown -R` and `chmod -R`, a rename, hard links, a lone router, three routers copied together, tmpfs, and an overlay, whose copy-up counts as a copy. Network file systems were not tried.

**That left** a snapshot of the disk, a copy that keeps no times, and a file system with no times of birth. Such a router has exactly the files, and hears exactly the nodes, that it would if its folder were current and the store dead. We had held that it must serve then, or one dead node stops the cluster.

**Fix.** It waits in both histories, and the timer is gone. A router serves once another listed member vouches for the ledger, once a node runs under every member's name, or once the silent ones are forgotten. The word of just any node with a ledger no longer counts. Times of birth now only keep a copy from vouching for others. The timer had also hidden that [routers at new addresses could not meet](moved_routers_never_meet.md).

**Cost.** A router that restarts while every other router and store is down serves nobody until one returns, or until `node forget`. With two routers and no store, losing one for good and restarting the other needs that command. Any one live member is enough, so larger clusters rarely meet this. After a change of the cluster secret, a router also waits until another member has the new one.

**What remains** is a backup from when the router was the only member, and backups of two members that vouch for each other. No node in reach then knows of anyone to wait for.

**Tests.** `test_a_router_on_a_snapshot_of_its_disk_takes_no_removed_key_while_its_store_is_down` was an expected failure, and passes. `test_the_last_router_waits_until_a_dead_store_is_forgotten` replaces the test that had it serve, and the random histories now end with the same check.

**Still open.** What remains is `restored_members_serve_together` in the known issues. `test_two_members_on_backups_take_no_removed_key_while_a_third_is_down` is expected to fail. It restores a router and a store while a second store is down.
