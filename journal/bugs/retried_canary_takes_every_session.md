# A canary that was tried again took every session

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** After `v3=100` and `v3=0`, `v3=10` gave v3 100 of 100 sessions.

**Cause.** [The first fix](second_canary_takes_every_session.md) remembered only the last version that had had 100%, even after its rollback.

**Fix.** Each share now has the time of its promotion, which a rollback clears. Of promoted versions, one that the operator has unset goes before one that has a number.

**Test.** `canaries_that_follow_each_other_get_their_printed_shares`, whose canaries now go to 100% and back.

**Cost.** One field in each share, in place of the one in the listing.
