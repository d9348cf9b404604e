# A running answer is refused after a long wait

**Found by** an independent test of clients' requests to full engines (by a model). 505a473 has it too.

**How it showed.** An unstreamed request that had waited about 8.8 s for its seat got 429 after 10 to 22 s, while it was being decoded. After a wait of 8 s, a pause of 0.8 s in the bridge did it every time.

**Cause.** Its deadline moves with each report of its own time, twice a second. So for its whole answer it had only what its wait had left, and the first report that was later than that ended it.

**Fix.** While the last report shows an unstreamed answer to run, the router waits the usual 2 s for the next, for spare attempts too. That begins once 0.7 s are set aside: until then a refusal is within the ten seconds, and the bridge may be about to find that the request waits. A bridge brings the time up to date before it reports, or its first report after a pause would show none.

**Failed at first.** A router's pause topped the time up to a deadline that now had those 2 s in it, and so added too little. After a pause of 2 s, 104 of 108 such answers were refused (`router_pause_refuses_running_answer`, found by a model). It now goes by the plain deadline. The pause does not count towards the 2 s either, since the bridge may wake later than the router (`bridge_wakes_after_router`, likewise). `after_its_routers_pause_such_an_answer_has_the_usual_silence_too` checks both, and the test after it does so for a spare attempt, which had been left out.

That did not cure [`bridge_wakes_after_router`](bridge_wakes_after_router.md), which needed a change in the bridge too.

**Test.** `test_an_unstreamed_answer_that_waited_long_outlives_a_brief_pause_of_its_bridge`, and `an_unstreamed_answer_that_began_just_in_time_has_the_usual_silence_while_it_runs`.

**Cost.** If the bridge dies under such an answer, the refusal comes up to 2 s later than before.

**A lead.** In one later run of the random load, a request for two answers got 429 at 9.3 s, though one of them had begun at 6.3 s. The other may have lacked a seat. That was not traced.
