# A router that was cut off while it shed load went on saying 429

**Found by** an earlier check of the promises (by a model).

**How it showed.** Requests that were sent during the cut got 429 and not 503, so their clients waited and did not go to
another router.

**Cause.** A request is shed after 0.25 s, and a cut takes 0.5 s or more to notice.

**Fix.** A request is shed only if some worker's report or pong has come in the last 0.25 s. Otherwise it is held until
one comes, or until the cut is noticed.

**Tests.** `a_router_that_is_cut_off_while_it_sheds_does_not_call_the_fleet_busy` in `routing/tests/waits.rs`. The older
test of the two seconds before shedding now keeps its workers reporting.

**Cost.** With a few workers whose loads do not change, a request is shed later, since probes come only every 0.75 s.
An independent test (by a model) measured 0.25 to 0.76 s on one real worker, where the last release took 0.25 s. The
older test's report every 50 ms hides this. The cost stays, because shedding on older news brings the wrong 429 back.
