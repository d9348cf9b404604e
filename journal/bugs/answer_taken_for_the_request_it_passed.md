# An answer is taken for the request that it passed (open)

**Found by** the queue's model engine, core/engine/queue/oracle.rs.

**How it showed.** Of about 160,000 heavily overloaded requests, 24 were refused after 2 s or more of decoding. At 505a473 there were 799.

**Cause.** Of the 25 in a run before the last correction, 17 were swaps, all in engines of one or two seats. An earlier request waits for something like a grammar, and a later unstreamed one takes the last seat. Five more had sat for five minutes in an engine that hung for good. In two, a stall came before the bridge had seen the answer begin. The last, beside other clients and a stall, was not traced.

**Why it is open.** After a swap one request runs, one waits and a probe finds no seat, just as if the engine had kept the order. The later request must be refused in one case and kept in the other. Keeping both would leave plain overload with no deadline. vLLM counts deferred requests apart, and its events show whose prompt was computed. Either might settle some cases there, and neither was tried.

**Test.** `no_engine_loses_an_answer_that_it_decodes` is expected to fail. The test beside it holds the rate under one in a thousand.
