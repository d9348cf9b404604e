# A waiting router does not save a `forget` (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A router waited for two members that were gone. `node forget` of one succeeded, but after a restart the router waited for it again.

**Cause.** Such a router saves nothing until it has caught up, and `save_members` ignores that its save did not happen.

**Proposed fix,** not tried. Save it, or else exit with 1 and name the members that are left.

**Test.** `test_a_forget_that_succeeds_at_a_waiting_router_outlasts_its_restart`, which is expected to fail.
