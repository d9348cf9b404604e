# An answer was cut short on a small engine while a large one idled

**Found by** an earlier check against field reports (by a model).

**How it showed.** A prompt of 8,000 tokens with `max_tokens` of 4,000 went to an engine with a window of 8,192, and got 192.

**Cause.** A request needed room for its prompt and one token.

**Fix.** It needs room for its prompt and `max_tokens`, or else the largest window. A chat without a limit may fill any
window, so strictly it could go only to the largest engines, and all others would idle. It seeks room for 8,192 tokens among
the engines that are open. A longer answer without a limit can still end at a smaller engine's window, with the reason `length`.

**Tests.** `test_an_answer_goes_where_it_has_room_though_a_small_engine_holds_its_prompt` and
`a_name_or_a_long_prompt_goes_only_to_engines_that_can_serve_it`.

**Cost.** A client that always sends a very large `max_tokens` uses only the largest engines.
