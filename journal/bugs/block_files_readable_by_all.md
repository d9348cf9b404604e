# Other users could read the blocks

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A store's files had mode 0644.

**Cause.** They were made with the default mode.

**Fix.** New files have mode 0600. Older ones keep theirs until they are deleted.

**Test.** `an_operators_copies_are_left_alone_and_releases_up_to_4998ff3_are_kept_out` in `crates/server/src/store/tests/losses.rs`.

**Cost.** A backup must run as the store's user, or as root.
