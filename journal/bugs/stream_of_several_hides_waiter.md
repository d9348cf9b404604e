# A stream of several answers hid the request that waited behind it

**Found by** an independent test of clients and engines (by a model), also on live vLLM. 505a473 did not have it.

**How it showed.** An unstreamed request came just after a stream with `n` of 4 that filled the engine. It waited there for as long as the stream ran.

**Cause.** A stream's first token proved one seat, and its other choices stayed [rivals](who_waits_in_an_engine.md) until a reading showed fewer waiting. The real waiter kept that from happening.

**Fix.** Each choice that shows a token or ends stops being a rival. A message with only the role does not count, since vLLM sends those for all choices as the first begins.

**Test.** `test_an_unstreamed_request_behind_a_stream_of_two_answers_waits_ten_seconds` and `a_choice_has_had_a_seat_once_it_says_more_than_its_role`.

**Cost.** In a stream of several choices, the first messages of each are parsed once more. A choice that a parser keeps silent is still a rival.
