# The chart kept engines from a name's next holder

**Found by** an independent test (by a model).

**How it showed.** After the guide's steps for handing engines over, a new tenant with the former one's name got 403.

**Cause.** The chart kept the engines' tenant's id for as long as the name was the same.

**Fix.** A new `group`, which is the operator's word that the engines are empty, takes the name's present id.

**Test.** `test_a_rollback_brings_back_no_key_and_hands_no_engine_over`.

**Cost.** None.
