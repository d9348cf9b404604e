# A store confirmed purges for a folder that had moved

**Found by** an independent test (by a model). 0.2.0 fails too.

**How it showed.** A purge succeeded with all of a tenant's blocks left in a moved folder, in three ways:

1. The store ran on the moved folder, and then at its old path again.
2. The folder was renamed away, and a copy of it was put in its place.
3. The folder's parent was renamed, and the user's home was on another disk.

**Cause.** Each time, the folder at the old path had the name by which routers knew the moved one.

**Fix.** In the same order:

1. A folder stays linked to the witnesses of its earlier paths. A store on a moved folder also notes in its home that the name is taken, which covers a move to another disk.
2. A folder that has only a copy of a witness whose original still exists gets a new name.
3. This one [is still open](moved_parent_is_confirmed_for.md).

**Tests.** `test_a_store_at_its_old_path_does_not_confirm_for_the_folder_that_moved` and those after it in `tests/clusters/test_members.py`.

**Cost.** Up to three small files for each move. An original that was renamed away must be forgotten, even once it is deleted.
