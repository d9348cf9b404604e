# A tenant that kept to one router lost its share

**Found by** an independent test (by a model), of 0.2.0.

**How it showed.** One tenant flooded five routers. Another asked for half of its share through one of them, and had 37 to 47% refused.

**Cause.** Each router counted usage from its own traffic, so the flood's was divided by five and the other's was not.

**Fix.** Every 0.2 s, routers send each other their tenants' usage on the links that limits use. A tenant's usage is the mean over the routers that are heard, and a share is judged against all that wait at any of them.

**Test.** `test_a_tenant_that_keeps_to_one_router_gets_as_much_as_one_that_uses_all` in `tests/overload/test_fairness.py`. The simulator's routers exchange the same reports.

**Cost.** Five messages a second each way between any two routers, which name up to 1,024 tenants for each model. A router of 0.2.0 ignores them, and judges alone.

**Tried.** The sum in place of the mean. Among 600 tenants, most openings then counted as under their share, and six simulated overloads of eight went on refusing for over 5 s, against one.
