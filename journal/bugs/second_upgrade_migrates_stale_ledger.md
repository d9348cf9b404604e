# A second upgrade migrated the first one's ledger

**Found by** an independent test (by a model).

**How it showed.** After an upgrade, a return to 92908b1b and another upgrade, `tenant migrate` reported a cache kept that was cold.

**Cause.** It read `ledger.old.json` of the first upgrade before the newer `ledger.json`.

**Fix.** It reads the last ledger that an earlier release wrote. A node that opens the folder first keeps that one as `ledger.later.json`.

**Test.** `the_last_ledger_that_an_earlier_release_wrote_counts` in `crates/api/src/tenants/migration/tests.rs`.

**Cost.** One more file in such a folder.
