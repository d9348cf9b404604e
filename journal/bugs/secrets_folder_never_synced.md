# New secrets and folders were not synced in their parents

**Found by** an independent test for lost data (by a model).

**How it showed.** A trace of `up` showed no sync of the folders in which it made secrets and nodes' folders. No loss was seen, since ext4 and XFS commit such names with any later sync.

**Cause.** Files were synced, and the folders that named them were not.

**Fix.** One function makes a folder and syncs the parent of each part that was missing. `up` syncs its folder after each rename.

**Test.** `test_up_syncs_the_folders_that_name_its_secrets_and_its_nodes_folders`, which traces system calls with a preloaded library.

**Cost.** A few syncs at the first start.
