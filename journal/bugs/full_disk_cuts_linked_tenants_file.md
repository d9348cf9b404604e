# full_disk_cuts_linked_tenants_file

- **Found by:** an independent test (by a model).
- **How it showed:** with room for the draft only, `rotate` left a hard link cut in the middle of another tenant's key.
- **Cause:** the old inode was overwritten before it had room for the new text.
- **Fix:** the room is reserved with `fallocate` before anything changes.
- **Test:** `test_a_rotation_on_a_nearly_full_disk_fails_and_changes_nothing[bytes]`.
- **Cost, and what else was weighed:** none. A file system that copies on write, or lacks that call, reserves nothing.
