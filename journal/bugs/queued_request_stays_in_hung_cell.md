# Requests that were queued for a hung engine stayed in its cell

**Found by** an independent test (by a model).

**How it showed.** A cell's only engine hung, beside an idle cell. Of 42 requests with one system prompt, 39 got a 429 after 9.3 s. None had reached an engine. 0.2.0 answered all.

**Cause.** A bridge tells a request that is still in its queue to move with `Lagging`. Since homes say for themselves when a request is to leave, the driver had a list of the inputs that mean so, and that one was missing.

**Fix.** `Request::faults_on_leaving` decides from the input, and counts `Lagging` as a reason to leave that costs no fault. No cell is offered while this one has an open engine for the request.

**Test.** `test_requests_that_are_queued_for_a_hung_engine_go_to_another_cell`. A count of tokens was stuck in the same way: `test_tokens_are_counted_in_another_cell_if_the_only_engine_here_hangs`.

**Cost.** None is known.
