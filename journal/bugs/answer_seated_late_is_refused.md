# An unstreamed answer that is seated just in time is refused while it runs (open)

**Found by** an independent test of clients' records (by a model). 9bb35fe refused no unstreamed request that waited in an engine, however long.

**How it shows.** In a full engine, an unstreamed request has its first token after 8.7 s and gets a 429 at 9.3 s. Streamed, it is answered. All that began by 8.2 s were answered, and none from 8.6 s.

**Cause** (from reading). The bridge learns of the seat from gauges that it reads every 0.4 s, needs a second reading to see a step, and reports every 0.5 s.

**Not tried.** Reading the gauges as soon as one of the bridge's own answers ends, and reporting at once.

**Test.** `test_an_unstreamed_answer_that_is_seated_just_in_time_is_not_refused` in `tests/test_open_waits.py` is expected to fail.
