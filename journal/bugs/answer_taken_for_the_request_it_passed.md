# An answer is taken for the request that it passed

**Outcome.** [An engine now gets no more than its seats](../engine-seats.md), and an unstreamed request has begun once it is sent. Nothing is refused on a guess at who waits. `no_engine_loses_an_answer_that_it_decodes` and `test_an_answer_that_could_pass_a_request_on_its_way_to_the_last_seat_is_kept` pass. The rest of this entry is from before that.

**Found by** the queue's model engine, core/engine/queue/oracle.rs.

**How it showed.** Of about 160,000 heavily overloaded requests, 24 were refused after 2 s or more of decoding. At 505a473 there were 799.

**Cause.** Of the 25 in a run before the last correction, 17 were swaps, all in engines of one or two seats. An earlier request waits for something like a grammar, and a later unstreamed one takes the last seat. Five more had sat for five minutes in an engine that hung for good. In two, a stall came before the bridge had seen the answer begin. The last, beside other clients and a stall, was not traced.

**Fix, where events show it.** The last new block of an unstreamed request's prompt is its *witness*. Once the engine publishes that, the request has had a seat, whatever the counts say.
A block that two open requests share is the witness of neither, and a prompt that was sliced or loaded has none. In 150 runs of the model with events and laggards, 4 such answers were lost before and none after, and late waits fell from 501 to 414.
On real processes, a request that was delayed by 0.15 to 1 s on its way to the scheduler got the one that passed it refused in 8 runs of 8.

**Cost.** The request that was passed may now wait in the engine until a seat is free, if it is unstreamed too. A bridge keeps a second copy of each open prompt's short hashes.

**Why the rest is open.** Without events, or for a prompt with no new block or one that routers cannot render, nothing shows whose prompt was computed. After a swap one request runs, one waits and a probe finds no seat, just as if the engine had kept the order. The later request must be refused in one case and kept in the other. Keeping both would leave plain overload with no deadline. vLLM counts requests that wait for a grammar apart, but not one whose picture is being fetched, which it has not yet seen.

**Tests.** `test_an_answer_that_has_passed_a_request_on_its_way_to_the_last_seat_is_kept`, `test_the_blocks_of_an_answer_do_not_hide_that_its_twin_waits` and `an_engine_with_events_loses_no_answer_to_a_prompt_that_it_has_computed`. `no_engine_loses_an_answer_that_it_decodes` is expected to fail. The test beside it holds the rate under one in a thousand.
