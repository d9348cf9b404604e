# The hold for the last seat gets a stream refused

**Found by** an independent test of clients' requests to full engines (by a model). A regression of [that hold](many_answers_take_reserve.md).

**How it showed.** In a shared vLLM with seats to spare, a first token that came after 8.8 s was held back, and its client got 429 at 9.3 s.

**Cause.** The hold took no account of the request's age, and its probe waited behind other prompts.

**Fix.** The router's order says how much time the request has left, and a hold ends 2.3 s before that runs out, unless the engine has been found full within a minute. In such an engine it is the oldest requests that are sent to try the limit, so they must still be held.

**Failed at first.** The hold ended 7 s after the request came to the bridge, which did not know how long it had waited before. A stream that lost 3 s in a hung engine, and had its first token at 8 s, still got 429 at 9.3 s. Setting the hold's time aside would answer it after its ten seconds, and was rejected.

**Test.** `test_a_first_token_that_comes_just_in_time_is_not_held_back_in_an_engine_with_room`, `test_a_stream_that_comes_from_a_stalled_engine_is_not_held_until_it_is_refused`, and `a_hold_for_the_last_seat_ends_well_before_the_time_that_the_request_has_left`.

**Cost.** `Relay` has a new field, `time_left`, in wire version 9. A stream that has lost time elsewhere is held for less, so it can take the last seat of an engine that has not been found full. The order's time on its way to the bridge comes out of the 2.3 s.
