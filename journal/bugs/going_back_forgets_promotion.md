# A return to 0.2.0 lost a promotion

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** v2 was promoted and unset. The nodes went back to 0.2.0 and were upgraded again. `share v3=10` then gave v3 every session.

**Cause.** 0.2.0 saves shares without their promotions.

**Fix.** A router takes the promotions from `ledger.kept.json`, which 0.2.0 leaves alone, for each share that has not been set since.

**Test.** `test_a_promotion_outlasts_a_release_that_drops_it_from_the_ledger` in `tests/clusters/test_members.py`.

**Cost.** One more file is read at the start. A version that is unset while 0.2.0 runs still leaves no record of its promotion.
