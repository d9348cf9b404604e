# An unstreamed answer that is seated just in time is refused while it runs

**Outcome.** [An engine now gets no more than its seats](../engine-seats.md), so the bridge knows the moment at which a request is seated, and tells its router at once. The test passes. The rest of this entry is from before that.

**Found by** an independent test of clients' records (by a model). 9bb35fe refused no unstreamed request that waited in an engine, however long.

**How it shows.** In a full engine, an unstreamed request has its first token after 8.7 s and gets a 429 at 9.3 s. Streamed, it is answered. All that began by 8.2 s were answered, and none from 8.6 s.

**Cause** (from reading). The bridge learns of the seat from gauges that it reads every 0.4 s, needs a second reading to see a step, and reports every 0.5 s.

**Tried, and not kept.** The bridge read the gauges 50 ms after one of its jobs had left an engine in which others waited. In a request's last two seconds it also reported the first time of its own at once.
The tester's case, with seats after 8.3 to 8.7 s, then passed in 4 of 4 runs, against 2 of 4. The test, with a seat after 8.8 s, still failed, probably since time counts only up to the reading before the one that shows a step.
So it only narrows the gap. It also lets two readings come 50 ms apart, and the proofs that an engine is full, or that a request waits, rest on two that are 0.4 s apart.

**Test.** `test_an_unstreamed_answer_that_is_seated_just_in_time_is_not_refused` in `tests/overload/test_open_waits.py` is expected to fail.
