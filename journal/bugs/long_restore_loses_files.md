# A long, steady restore lost the engines' files that came first

**Found by** an independent test of the operator's tools (by a model). 9bb35fe erases none.

**How it showed.** In a cluster that had once purged a tenant, a backup was copied under a running store for twenty minutes, engines' files first. Those of the first ten minutes were erased.

**Cause.** A purge looked for new arrivals before it gave up files without heads, and the end of the ten minutes did not.

**Fix.** [The doubt ends only after that look](restart_erases_restored_files.md).

**Test.** `a_copy_that_takes_longer_than_the_doubt_loses_no_file`.

**Cost.** While a copy goes on, the store reads its folder again every ten minutes. Files that never get heads go ten to twenty minutes after the last arrives.
