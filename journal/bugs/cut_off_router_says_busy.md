# A router that was cut off while it shed load went on saying 429

**Found by** an earlier check of the promises (by a model).

**How it showed.** Requests that were sent during the cut got 429 and not 503, so their clients waited and did not go to
another router.

**Cause.** A request is shed after 0.25 s, and a cut takes 0.5 s or more to notice.

**Fix.** A request is shed only if some worker's report or pong has come in the last 0.25 s. Otherwise it is held until
one comes, or until the cut is noticed.

That alone made shedding late. A few workers whose loads do not change speak only when probed, every 0.75 s, and an
independent test (by a model) measured 0.25 to 0.76 s on one worker. So a router that holds requests and has heard
nothing for 50 ms now pings up to four workers at each tick of 100 ms.

**Tests.** `a_router_that_is_cut_off_while_it_sheds_does_not_call_the_fleet_busy` in `routing/tests/waits.rs`.
`each_request_is_shed_after_a_quarter_of_a_second_though_its_one_worker_has_no_news` in `routing/tests/request.rs`. The
older test beside it had been given a report every 50 ms, which hid the delay. Its workers are silent again, but for
answering the pings that the router sends.

**Cost.** Up to 40 pings a second from a router that holds requests.
