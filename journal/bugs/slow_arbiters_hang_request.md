# With slow links between routers, a limited tenant was never answered

**Found by** an independent check of clients' records under faults (by a model).

**How it showed.** Among twelve routers 0.6 s apart, some requests had neither answer nor refusal after 40 s.

**Cause.** An arbiter that took over 0.5 s had its link closed, and the next was asked. Links came back faster than the ranks ran out, so the router never got to ask itself.

**Fix.** Distance is told from silence: an arbiter whose greetings keep coming is waited for. A silent one is passed over, but keeps its link, and the question is withdrawn so that a late grant does not count. After 2 s without a verdict a router judges by its own copy. Judging alone after two rounds was considered, but then every distant router would judge alone, and a burst would get the limit once at each.

**Test.** `test_far_routers_hold_no_request_for_long_and_still_share_one_limit` in `tests/tenants/test_accounts.py`. Its first draft sent the next round at once, and some tenants got one request too many: a sudden delay is a silence, in which routers judge apart, and their news was still on its way. Only a round trip to every router before each answer would close that.

**Cost.** A request can wait 2 s for its verdict.
