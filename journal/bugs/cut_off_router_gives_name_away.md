# One router's lost link gave a shared name to another model

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** A router lost one bridge for a minute. A name that two models listed then meant the other model on every
router, for good.

**Cause.** The router gave a sighting up by its own clock, though another kept saying that it was here. That one then listed the
name anew, in the last place.

**Fix.** A sighting that is said to be here is first marked overdue, and any router that has its workers has 5 s to object. The
wait starts again whenever the sighting changes. A router that heard from no other cannot be objected to, so one that has served
the name throughout restores it in its old place.

**Test.** `a_router_that_is_cut_off_from_an_engine_does_not_give_its_name_away`.

**Cost.** Workers that no router saw go are waited for 5 s longer. A router that is cut off from the first model and from all
other routers still answers with the second after a minute, until it is back.
