# rotate_succeeds_but_mount_keeps_key

- **Found by:** an independent test (by a model).
- **How it showed:** on a disk with one free inode, `rotate` exited with 0, and a router that mounted the file alone kept the old key.
- **Cause:** any failure to link the old inode was taken for a file system without hard links.
- **Fix:** only the errors that mean that are passed over, and the old inode is then still rewritten through its descriptor.
- **Test:** `test_a_rotation_on_a_nearly_full_disk_fails_and_changes_nothing[names]`.
- **Cost, and what else was weighed:** none.
