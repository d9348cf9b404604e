# A lagging file erased a tenant whose old key had been put back

**Found by** an independent test of the [holders](name_handed_over_between_reads.md) (by a model).

**How it showed.** One router saw "A, AB, B, AB, B" while another's file stayed at A. The tenant's cache was erased.

**Cause.** A key that is put back gets the top rank, so that it outlasts its earlier drop. The same rank dated files, so the stale A looked newer than B, and B was dropped.

**Fix.** Each key also keeps its first rank, and only that dates a file.

**What is left.** A router that reads "AB to A" after B has been put back drops B, which goes cold if it becomes the only key. Letting a router that still lists B restore it would
give a revoked key the cache whenever a file skips the revocation, and a leak is worse. `test_a_removal_of_a_key_that_is_read_late_spares_the_key_once_it_is_back` is expected to fail.

**Tests.** `a_key_that_was_put_back_does_not_make_an_old_file_look_new` and the seeded `a_router_that_skips_any_edits_of_a_rotation_erases_nothing` in `crates/core/src/ledger/tests/lags.rs`.
