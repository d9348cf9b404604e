# A pause, a restart or two deaths gave tenants a second minute

**Found by** an independent test of tenants (by a model). A check of clients' records found the two deaths.

**How it showed.** Tenants that had used their limit got it again at a router that had woken, at one that had just started, and at the survivor of three.

**Cause.** Only the arbiter and one standby had the counts, and a router that had none took that for no usage. A new router answered others before it had been informed, and a woken one was never informed again.

**Fix.** Every change goes to every router. A router says in its greeting whether it is informed, and only informed ones are ranked. One that has stood still for 0.5 s closes its callers' links, so that they send everything again. The first version failed after a pause of 30 s, since the list of routers had lapsed and there seemed nobody to hear from. So after 10 s a router waits the whole 3 s. Passing over an uninformed router at once failed too: routers hear that it is informed up to 0.25 s apart, asked two arbiters meanwhile, and let a burst past the limit just after a start. They now wait for it, for up to 1.5 s.

**Test.** `test_a_router_that_wakes_knows_what_was_used_meanwhile`, `test_usage_outlasts_two_routers_that_die_together` and `test_a_router_that_starts_judges_nobody_before_it_has_heard_all` in `tests/tenants/test_accounts.py`.

**Cost.** Each of a limited request's three or four changes goes to all routers, in place of two. Limited requests wait up to 3 s after their router has stood still.
