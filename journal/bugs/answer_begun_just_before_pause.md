# An unstreamed answer that began just before a pause of all nodes gets 503

**Outcome.** [An engine now gets no more than its seats](../engine-seats.md), and the bridge tells the router as it sends an unstreamed request, so the router sets its pause aside. After a pause of its own, the bridge waits 3 s for the engine however young the answer is. The test passes. The rest of this entry is from before that.

**Found by** an independent test of the fixes for stalls (by a model), as a lead.

**How it shows.** A router, its bridge and the engine stand still 0.15 s into an unstreamed answer. An answer that is 1.5 s older is kept in every case below. With 9bb35fe that one got 503 in seven of these nine.

| Pause | All wake together | The bridge wakes later | The engine wakes 1.5 s later |
|---|---|---|---|
| 3 s | 200 | 200 after 1.5 s, 503 after 2.5 s | Not run |
| 8 s | 200 | 503 after 1.5 s | 503 |
| 11 s | 200 | 503 after 0.7 s | 503 |

**Cause.** A router [sets its pause aside](engine_wakes_after_bridge.md) only for an answer that has earned time of its own, and the bridge's first report comes after half a second.

**Why it is open.** Until it hears the bridge, the router cannot tell this from a request that waits in a full engine, or whose bridge has died. Setting the pause aside for those would refuse them after more than 10 s,
where they are now refused in time. An earlier first report would only narrow the gap, since the engine's counts take as long to show that the answer runs. Neither was built.

**Test.** `test_an_unstreamed_answer_that_has_just_begun_outlives_a_pause_of_all_nodes` is expected to fail, and may pass.
