# A clone of a whole disk confirms for an original that has not started since

**Found by** review (by a model), while stamps replaced the weighing of paths.

**How it shows.** A store's disk is cloned block by block, or a volume is made from its snapshot. The original is not started again, and a store of the same name runs on the clone. A purge succeeds, and the original keeps its blocks.

**No fix exists.** The store and the routers see just what they see after the disk itself has moved. See [the journal](../store-copies-of-disks.md).

A clone keeps inodes, times of birth and the file system's id, so the checks that catch a copy of a store's or [a router's](restored_router_serves_alone.md) files see nothing. A cloud volume's serial number would differ, and unlike a host's name it survives a move. But it says nothing of an image of a machine, of a snapshot on the same device, or of a network's file system, and a container often cannot read it. It would bring back the weighing of mounts, for a part of the cases. This was not built.

**Test.** `test_a_clone_does_not_confirm_for_an_original_that_has_not_run_since` is expected to fail.
