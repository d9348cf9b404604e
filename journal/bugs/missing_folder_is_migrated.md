# Migrating a folder that did not exist succeeded

**Found by** an independent test of stores and disks (by a model).

**How it showed.** `migrate --data` with a mistyped path exited with 0 and printed no id.

**Cause.** The chart runs the command before every start, also on new volumes, so an empty folder passed for everyone.

**Fix.** A folder with no node's records is an error. The chart says that it expects one, with `--if-present`.

**Cost.** A script that migrates folders which may be new needs that flag.

**Test.** `test_migrating_nothing_fails_unless_that_is_expected`.
