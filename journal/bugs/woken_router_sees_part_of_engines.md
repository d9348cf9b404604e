# A router that woke from a pause gave requests other weights

**Found by** an independent test of clients' records (by a model).

**How it showed.** After a pause of 14 s, the base model answered for an adapter, and sessions got the other version.

**Cause.** Its links had closed, and it rebuilt its catalog from whichever bridges had linked again. It stayed ready, so no wait covered that.

**Fix.** Names and versions come [from the ledger](restart_answers_with_other_model.md), and an engine
[that has only just linked](restart_sees_part_of_engines.md) takes no other version's sessions.

**Test.** The long pause in `tests/routing/test_mixed_fleet.py`.

**Cost.** None of its own.
