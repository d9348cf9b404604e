# Two cut links refuse a request beside an idle engine

**Found by** an independent test (by a model).

**How it showed.** During one unstreamed answer, two bridges' proxies went down in turn. It got a 429 after 12.3 s, beside an idle third engine. 0.2.0 answered it.

**Cause.** A bridge that is lost while its engine has a request [counts against that request](killer_of_bridges.md). It did so for good, even if the bridge came back.

**Fix.** That fault is dropped once the same bridge process is linked again and reports that its engine is up.

**Given up** where both bridges stay away. Behind a proxy, that looks exactly like two hosts that the request has killed. The argument is that of [a dying cell](dying_cell_blames_its_requests.md).

**Tests.** `test_a_request_outlasts_two_cut_links_if_the_first_bridge_has_come_back`. `test_a_request_that_loses_two_bridges_by_chance_is_answered_by_a_third` is expected to fail.

**Cost.** An engine that dies and restarts while its bridge is cut off is not held against the request.
