# No other bridge took an engine that its own could not reach

**Found by** review.

**How it showed.** The engine stayed out of service, although other bridges of its group could reach it.

**Cause.** The division followed only the bridges' names.

**Fix.** Bridges tell each other which of their engines do not answer. The others check the health of any engine that nobody reaches. One takes it once it has answered for 3 s for each bridge with a better right, and gives it back when one of those serves it. Letting every bridge try to join would have had them race to try each fresh engine, which must show that it is unused.

**Test.** `test_an_engine_that_one_bridge_does_not_list_is_served_by_another` and `test_an_engine_that_stops_answering_its_own_bridge_is_served_by_another_meanwhile`.

**Cost.** An engine that is down gets a health check each second from every bridge. A bridge's report has one more field, so an engine that a bridge of 0.2.0 has joined stays with it.
