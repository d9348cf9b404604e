# Telling a store's disk from its copies

## The problem

A purge must not succeed while a disk that the cluster has known keeps the blocks. Stores used to name their folders by paths, file systems' ids, mounts and hard links, and each rule had a case on either side (`renamed_volume_is_confirmed_for`, `moved_parent_is_confirmed_for`, `cloned_host_confirms_purge`). A random id in a stamp ends those three, since a new folder gets a new id wherever it is.

But a copy has its original's stamp. The old rules did notice a copy whose original was still in its place, so stamps alone would have been a step back in the commonest case: stop a store, copy its folder to a larger disk, and start it there.

## Options

| Option | Catches | Verdict |
|---|---|---|
| A member is a name and a disk | A clone that runs under another name | Kept, and not enough |
| Refuse a second link with one id | Only while both reach one router | Not built |
| A counter of starts, which the ledger remembers | A copy that is behind its original | Two folders that have each started once since the copy have the same count. Not built |
| A new id for the disk at each start, which names those before it | Any two that have both started | Our first plan. But a router that catches up believes a store because its disk has been listed without a break, and the ledger would gain an entry for each start. Not built |
| A random id for each start, in a list in the folder. The ledger has each disk's last | The same, with one field for each disk | Chosen |
| Bind that list to the folder's inode and time of birth | Any copy made file by file, at once | Chosen too |

No count or list can catch the commonest case. If the original is not started again, the copy's bytes are those that the original would have had. So something outside the bytes is needed, and the folder's inode and birth are what `cp`, `rsync` and `tar` cannot keep. This is one comparison, and it can err only one way: a file system whose inodes change makes purges wait for `node forget`. The old rules also struck disks off, and that is where they confirmed falsely. A move to another file system now needs one `node forget`, like a wipe.

A router takes a store for the disk whose last start is in its list. If there is none, and the stamp's disk is listed, the store is a new member named after its start.

## A clone of a running store

Its list has the original's current start, so it looks like a restart and takes the disk over. We first meant to look at every linked store again whenever the ledger changed. But after a real restart the dead process's link can linger, and it would have become a second member that nobody could confirm for. A store is therefore looked at again only when it has confirmed the ledger that shows the later start, which no dead process does.

## Restores

A backup has the stamp, only to name its cluster. A restored folder stays the disk that it was, or is a new one. Another cluster's backup is refused, where its ledger used to be merged in.

## What no store can know

A clone of the whole disk keeps inodes too. If its original has not run since, then "the disk was moved to this host" and "the disk was cloned to this host" give the store the same bytes and the routers the same messages. One must confirm, so the other does. A host's name or a device's serial number would differ, but they also differ after a plain move, such as a pod's to another node. That is `idle_original_is_confirmed_for`. A clone made while the original ran is in the same position if the original stops before the clone starts.

A router that missed the original's whole last run, and meets the clone before it has caught up with the others, takes the clone for the original too.

## Tests

`test_a_copy_under_the_same_name_does_not_confirm_for_its_original` and `test_two_running_stores_with_one_name_and_disk_do_not_confirm_for_each_other`, in `tests/clusters/test_members.py`. They make a clone by copying the files and then correcting the inode in the list.

## A folder that is renamed under its store

While mending a test of a deleted folder we tried renaming one instead, and following the log's advice to declare a new disk. The store went on at the same path and confirmed a purge, with the blocks in the renamed folder. It now confirms none while the folder that it locked still exists and another has its path. The new folder gets a stamp of its own.
