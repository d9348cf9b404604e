# Every start deleted the operator's backup

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `blocks-v1.sqlite.bak` vanished at the upgrade, and at every later start.

**Cause.** Files were deleted by the beginning of their names.

**Fix.** Only exact names count: the database and SQLite's three companions, segments' two files, and engines' files by their plain numbers.

**Test.** `an_operators_copies_are_left_alone_and_releases_up_to_4998ff3_are_kept_out` in `crates/server/src/store/tests/losses.rs`.

**Cost.** None.
