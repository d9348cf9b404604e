# A rollback gave a router a second default folder

**Found by** an independent test (by a model).

**How it showed.** A router without `--data` ran this release first, then 0.2.0, and then this release. Each revived the key that the other had removed.

**Cause.** The two releases name the folder differently, and a link was made only if 0.2.0 had come first.

**Fix.** At each start a router or bridge also links the name that 0.2.0 would choose to its folder. A folder that already has that name is left alone, and is not merged.

**Test.** `test_a_new_default_folder_is_also_where_release_0_2_0_would_look` in `tests/clusters/test_records.py`.

**Cost.** One link for each address. A bridge now makes its default folder as it starts, if it can.
