# A preempted stream got a running answer refused

**Found by** an independent test of clients and engines (by a model), also on live vLLM. 505a473 did not have it.

**How it showed.** An unstreamed answer got 429 after 8 s of decoding, when vLLM ran short of memory and put a later stream back in its queue.

**Cause.** A request that had once had a seat was nobody's [rival](who_waits_in_an_engine.md). Its share of the count of waiting requests fell to one that had never been proved to run.

**Fix.** Engines put their newest requests back, so a later one that has had a seat is a rival unless it is seen to run. A stream is seen to if it had a token in the last 0.1 s, which proves one of its choices. An unstreamed one is a rival unless the earlier request was already waiting, or has been passed.

**Test.** `test_an_unstreamed_answer_is_kept_while_a_later_stream_is_preempted`. On live vLLM, three rounds of three now keep the answer. The model engine now preempts too: `an_engine_that_puts_its_newest_requests_back_loses_no_other_answer`.

**Cost.** One lookup for each event of a stream. A request that later streams have passed is kept while they are silent, or if the engine's steps take over 0.1 s.
