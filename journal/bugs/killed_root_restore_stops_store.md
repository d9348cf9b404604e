# A restore that root ran was killed, and the store never started

**Found by** an independent test (by a model).

**How it showed.** The store logged "cannot settle an earlier restore: Permission denied" until root cleared the draft.

**Cause.** The draft was root's until the commit.

**Fix.** Each folder and file is given to the store's user as it is made, before anything is in it.

**Test.** `test_the_user_can_erase_whatever_a_killed_restore_leaves` in `tests/storage/test_store_owners.py`.

**Cost.** One more call for each file.

**Other ways.** Taking the user's ids for all writes would fail where only root can reach the volume's path, as under a container runtime's folder.
