# A drain was confirmed while the cell kept most sessions

**Found by** an independent test (by a model).

**How it showed.** One cell had the stable version, and another a canary at 10%. `cell drain` of the first exited with 0, and it then answered 54 of 60 sessions.

**Cause.** The check of what only that cell serves looked at versions with a share above 0. The version that takes the rest has none.

**Fix.** The check draws each of the hundred lots among all cells' engines, as a request does, and counts every version that gets one.

**Test.** `test_a_drain_fails_while_only_that_cell_has_the_version_that_takes_the_rest`.

**Cost.** Such a cell still answers those sessions, until another runs that version or the shares leave it none. The command now says so.
