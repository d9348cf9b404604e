# A repeatable chat with a stop string cannot move after 64 tokens (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** vLLM chats had `stop`, and a seed, a greedy format or a greedy forced call. Cut at token 50, all three moved. Cut at token 100, all ended in errors, though the next engine wrote the same answer.

**Cause.** `Stops` hides the ids before the trail sees them, so the trail counts no tokens. `Splice::take` gives up after twice that count plus 64.

**Proposed fix,** not tried. Apply that bound only if the trail has ids, or derive it from the bytes that were said.

**Test.** `test_a_repeatable_chat_with_a_stop_string_moves_after_many_tokens`, which is expected to fail.
