# Another cell's store confirmed for one of the same name

**Found by** an independent test (by a model).

**How it showed.** A cluster became a cell while its `store-0` was down. Another cell had a `store-0`, and `purge` exited with 0.

**Cause.** Any cell's answer could speak for a store that had joined without a cell.

**Fix.** A cell's router that finds a list from before its cell, in its folder or in one of its nodes' hellos, lists those stores under the cell too.

**Test.** `test_another_cells_store_does_not_confirm_for_a_namesake_from_before_cells` in `tests/test_members.py`.

**Cost.** None.

**Still open.** Stores are listed by name, so one that is started on another folder confirms for its usual one. Listing folders would cure that. `test_a_store_on_another_folder_does_not_confirm_for_its_own` is expected to fail. From the code, a namesake can also still speak for a router that has never run with `--cell`.
