# A purge succeeded without a store that was handing its blocks over

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** A purge ran while a store was stopping. It succeeded, and the store exited later with the tenant's records.

**Cause.** The store left the routers' lists by closing its links to them, and then served and copied for a while longer.

**Fix.** It asks routers to stop listing it, and stays linked. So it hears of purges, and they wait for it. It finishes one before it exits, within `--handover-s`.

**Test.** `test_a_store_that_has_left_the_lists_is_still_waited_for_by_a_purge`.

**Cost.** One more kind of message. A store whose purge is stuck takes all of `--handover-s` to stop.

**What stays.** A store that has exited, or is writing its last queue, erases at its next start. The disk of one that is removed for good must be wiped.
