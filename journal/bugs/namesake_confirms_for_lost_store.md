# Another cell's store confirmed for one of the same name

**Found by** an independent test (by a model).

**How it showed.** A cluster became a cell while its `store-0` was down. Another cell had a `store-0`, and `purge` exited with 0.

**Cause.** Any cell's answer could speak for a store that had joined without a cell.

**Fix.** A cell's router that finds a list from before its cell, in its folder or in one of its nodes' hellos, lists those stores under the cell too.

**Test.** `test_another_cells_store_does_not_confirm_for_a_namesake_from_before_cells` in `tests/test_members.py`.

**Cost.** None.

**A store on another folder** also confirmed for its usual one, since stores were listed only by name. The ledger now lists each folder too, by the path and the file system on which it was first opened, which the folder keeps in `folder.json`. A folder is pending while its store runs on another. The tests are `test_a_store_on_another_folder_does_not_confirm_for_its_own` and those after it. After a restore into a new path, or the replacement of a disk, the old folder must be forgotten. A random name for each folder would ask for that after every wipe too.

**Still open.** A folder that is renamed away leaves just what a wipe leaves, so the new one at that path confirms for it. `test_a_store_does_not_confirm_for_a_folder_that_was_renamed_away` is expected to fail. That trigger was once swapped for a mount, and the known issue struck, though only the mount had been cured.

**An untried lead.** From the code, a namesake can still speak for a router that has never run with `--cell`.
