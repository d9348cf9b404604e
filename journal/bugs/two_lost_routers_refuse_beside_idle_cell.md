# A request that loses two routers is refused beside an idle cell

**Found by** an independent test (by a model). 0.2.0 does not have it.

**How it showed.** A cell's two routers were killed 2 s apart, and 4 of 12 unstreamed requests got a 503.

**Cause.** It is the price of [stopping a request that kills hosts](cells_count_afresh.md), which looks the same to the first router. That bug was worse, so its fix stays.

**Open.** A second router of the same cell could clear the first fault if it still has that try's bridge. That has not been tried.

**Test.** `test_a_request_that_loses_two_routers_by_chance_is_answered_by_a_third`, which is expected to fail.
