# Five tests failed in one run of the checks

**Found by** the checks, on [the work after 0.2.0](../set-aside.md). Only two of the five left any output, so for the other three the causes below are those that a crowded machine shows. None depends on that work.

| Test | Cause | Fix |
|---|---|---|
| `a_spare_router_gets_requests_only_after_the_others_broke` | The test's. Its spare lied in every fifth new request, and the test counted lies. If all 40 requests leave before the first break is seen, the spare gets only resumed ones. This is from the output and by reading | The spare lies in every answer, which also makes the first assertion stricter |
| `test_blocks_move_between_bridges_and_stores_of_this_release_and_the_next` | The test's. After restarting the second engine it waited for the first. The next request then waited 0.5 to 1.05 s for a trial, and a router waits 1 s for a worker. No run of 34 failed here | It waits for the engine that it restarted |
| `test_every_answer_is_whole_while_links_break` | The product's. A proxy that closed several dials in a row kept the only bridge away for over 1 s, and new requests got 503. That was 28 of 48 runs, with twelve at once on two busy cores | A new request waits until 2.6 s after a proxy has closed a bridge's link. None of 48 runs then had a refusal. `test_a_new_request_waits_for_the_only_bridge_while_a_proxy_closes_its_dials` fails on 0.2.0 |
| The same | The rig's. Its proxy shares one interpreter with the engine and twelve clients. Starved, it takes over 0.6 s to pass a dial on, so a request rightly moves and is computed twice. That was 11 of those 48 runs | It is marked `alone`, and runs after the other tests |
| `test_far_routers_hold_no_request_for_long_and_still_share_one_limit`, twice | The rig's. Its proxies have 1,069 threads and take most of a core. Once they add 0.4 s to a round trip, routers judge apart, which is `sudden_delay_splits_limit`. It failed 12 of 12 runs on two busy cores, and none of 16 on 21 | It is marked `alone` |

**Cost.** If the only bridge dies behind a proxy, the 503 comes up to 1.6 s later. The tests that run alone add about a minute.
