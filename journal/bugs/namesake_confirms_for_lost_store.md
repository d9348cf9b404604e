# Another cell's store confirmed for one of the same name

**Found by** an independent test (by a model).

**How it showed.** A cluster became a cell while its `store-0` was down. Another cell had a `store-0`, and `purge` exited with 0.

**Cause.** Any cell's answer could speak for a store that had joined without a cell.

**Fix.** A cell's router that finds a list from before its cell, in its folder or in one of its nodes' hellos, lists those stores under the cell too.

**Test.** `test_another_cells_store_does_not_confirm_for_a_namesake_from_before_cells` in `tests/clusters/test_members.py`.

**Cost.** None.

**A store on another folder** also confirmed for its usual one, since stores were listed only by name. The ledger now lists each folder too, by the path and the file system on which it was first opened, which the folder keeps in `folder.json`. A folder is pending while its store runs on another. The tests are `test_a_store_on_another_folder_does_not_confirm_for_its_own` and those after it. After a restore into a new path, or the replacement of a disk, the old folder must be forgotten. A random name for each folder would ask for that after every wipe too.

**A folder that was renamed away** left just what a wipe leaves, so the new one at that path confirmed for it. A store now keeps a hard link to a file of its folder beside that, and another in its user's state folder. If such a link's file still has a second name when the store finds another folder, the old one exists somewhere, and the new one's place gets a number. Where no link can be made, the number comes from the folder's inode and birth, so a folder that is deleted and made again must be forgotten. The test is `test_a_store_does_not_confirm_for_a_folder_that_was_renamed_away`. A [volume that is renamed on its host](renamed_volume_is_confirmed_for.md) is still missed.

**An untried lead.** From the code, a namesake can still speak for a router that has never run with `--cell`.
