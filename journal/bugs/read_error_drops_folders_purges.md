# A failed read made a restore drop the folder's purges

**Found by** an independent test (by a model).

**How it showed.** With an I/O error on the folder's ledger, `store restore` succeeded, and purged blocks hit again once the router's folder was lost. `store backup` likewise left out a ledger whose `stat` failed.

**Cause.** Any error counted as an absent file.

**Fix.** Both fail on every error but "not found".

**Test.** `a_restore_does_not_take_a_ledger_that_it_cannot_read_for_none` in `crates/node/src/ledger/folder.rs`.

**Cost.** None.
