# A request that loses two routers is refused beside an idle cell

**Found by** an independent test (by a model). 0.2.0 does not have it.

**How it showed.** A cell's two routers were killed 2 s apart, and 4 of 12 unstreamed requests got a 503.

**Cause.** It is the price of [stopping a request that kills hosts](cells_count_afresh.md), which looks the same to the first router. That bug was worse, so its fix stays.

**Fix.** A home names the bridges that have the request. Half a second after its router is lost, the first router asks that cell's others whether those bridges are still linked with their engines up. If so, it is no fault. This replaces waiting to hear the same router again, and works through a third cell, so a dying home is now counted there too.

With no spare cell, a request was also refused after two of its home's routers, beside a third. It now gets up to six more tries, a quarter of a second apart.

**Given up** where two cells in turn lose all their routers. Nobody can then reach their bridges, so it looks exactly like a request that kills whole cells. The argument is that of [a dying cell](dying_cell_blames_its_requests.md).

**Tests.** `test_requests_outlive_two_of_their_homes_three_routers` and `test_a_request_that_kills_whole_cells_reaches_two[indirect]`. `test_a_request_that_loses_two_routers_by_chance_is_answered_by_a_third` is expected to fail.

**Cost.** Such a request begins again 0.5 to 2 s later. One whose only cell has died gets its 503 about a second later. A router of 0.2.0 is no witness.
