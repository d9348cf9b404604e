# An answer was cut short on a small engine while a large one idled

**Found by** an earlier check against field reports (by a model).

**How it showed.** A prompt of 8,000 tokens with `max_tokens` of 4,000 went to an engine with a window of 8,192, and got 192.

**Cause.** A request needed room for its prompt and one token.

**Fix.** It needs room for its prompt and `max_tokens`, or else the largest window. A chat without a limit may fill any
window, so strictly it could go only to the largest engines, and all others would idle. It tries the largest windows first, and each smaller size only while
the larger are full or down. Seeking room for only 8,192 tokens had cut longer answers beside an idle large engine.

**What cannot be fixed.** While the large engines are full, a short chat and a long one look alike until the answer ends. Refusing both [was tried](short_chats_pile_on_largest.md), and left most of a fleet idle.
An engine's stream cannot be moved, so the long one ends at the smaller window, with the reason `length`. The same holds while they are down, when refusing would stop
every chat without a limit for as long as they are awaited. `test_an_answer_without_a_limit_is_not_cut_while_the_larger_engine_restarts` is expected to fail.

**Tests.** `test_an_answer_without_a_limit_is_not_cut_while_a_larger_engine_idles`, `test_an_answer_goes_where_it_has_room_though_a_small_engine_holds_its_prompt` and
`a_name_or_a_long_prompt_goes_only_to_engines_that_can_serve_it`.

**Cost.** A client that always sends a very large `max_tokens` uses only the largest engines, and chats without a limit queue there before they use the others.
