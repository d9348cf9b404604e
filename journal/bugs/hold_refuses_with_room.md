# The hold for the last seat gets a stream refused

**Found by** an independent test of clients' requests to full engines (by a model). A regression of [that hold](many_answers_take_reserve.md).

**How it showed.** In a shared vLLM with seats to spare, a first token that came after 8.8 s was held back, and its client got 429 at 9.3 s.

**Cause.** The hold took no account of the request's age, and its probe waited behind other prompts.

**Fix.** A hold ends 7 s after the request came to the bridge, unless the engine has been found full within a minute. In such an engine it is the oldest requests that are sent to try the limit, so they must still be held.

**Test.** `test_a_first_token_that_comes_just_in_time_is_not_held_back_in_an_engine_with_room`.

**What is left.** A bridge does not know how long a request waited before it came. One that had lost over 2.3 s elsewhere can still be held until it is refused, within its ten seconds. Setting the hold's time aside would answer it after them, and was rejected.
`test_a_stream_that_comes_from_a_stalled_engine_is_not_held_until_it_is_refused` shows it, and is expected to fail on a shared engine: the stream loses 3 s in a hung engine, has its first token at 8 s, and gets 429 at 9.3 s. A fix needs the router's order to say how much time is left.
