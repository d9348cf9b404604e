# Forgetting a drained cell made it fill

**Found by** an independent test (by a model).

**How it showed.** A cell was drained, stopped and forgotten. Its router started again on its own folder, and it answered 32 of 60 sessions.

**Cause.** The ledger could only say "drain" or "fill", and `cell forget` cleared the first by writing the second.

**Fix.** It writes "no order". The cell keeps the drain that its folder has, and a new cell of that name has none.

**Test.** `test_a_forgotten_cell_stays_drained_but_a_new_one_of_its_name_does_not`.

**Cost.** The ledger's entry for a drain has another form. No release had the old one.
