# An answer was cut short on a small engine while a large one idled

**Found by** an earlier check against field reports (by a model).

**How it showed.** A prompt of 8,000 tokens with `max_tokens` of 4,000 went to an engine with a window of 8,192, and got 192.

**Cause.** A request needed room for its prompt and one token.

**Fix.** It needs room for its prompt and `max_tokens`, or else the largest window. A chat without a limit may fill any window, so it
needs the largest of its version, or one within a sixteenth of that, and waits or is refused while those are full or away.
An operator who knows how long answers get says so with `--answer-room`, and the smaller engines then serve it too.

**Tried first.** Seeking room for 8,192 tokens cut longer answers beside an idle large engine. Then chats tried each size of window from the largest down, because refusing
them [left most of a fleet idle](short_chats_pile_on_largest.md). But a short chat and a long one look alike until the answer ends, and a stream cannot be moved, so long ones
were cut whenever the large engines were full or restarting. That search is gone.

The flag reserves room and sets no `max_tokens`: that would cut answers which the chosen engine could finish.

**The last sixteenth.** The router tells the bridge the window that the answer is owed. If a smaller one ends it, the bridge leaves the end out and says so, and the request then needs the full window.
A stream moves there, and an unstreamed answer begins again. A stream that [cannot move](full_window_breaks_unmovable_stream.md) is placed in the full window from the start, if its wait there is under 0.5 s. `--answer-room N` is the operator's word that an answer is owed only N tokens, so it may still end at any window that gives those.

**Given up.** If those engines are busy or away, such a stream still takes a smaller window. Nothing tells a long chat from a short one before it ends, and every sampled chat on SGLang or llama.cpp is such a stream.
So a hard need would [refuse short chats beside idle engines](short_chats_pile_on_largest.md) again, against 0.2.0's promise that a window within a sixteenth will do.

We also built a router in which such a stream waits for the largest until 2 s before its deadline, as a moved answer does. Five scripted engines had windows of 8,000 and one had 8,016, and 60 short chats came in 15 s:

| | First token, median and worst | Began in a smaller window |
|---|---|--:|
| It waits 0.5 s at most (in use) | 0.01, 0.02 s | 42 |
| It waits until its last moment | 7.5, 7.8 s | 29 |

The expected failure still failed, so that was taken out. Ending the stream with an error [had failed before](full_window_breaks_unmovable_stream.md).

The last sixteenth is also open [between cells](home_cuts_answer_at_small_window.md).

**Tests.** `test_a_stream_that_cannot_move_begins_in_the_largest_window`, `test_a_stream_that_fills_a_smaller_window_goes_on_in_the_largest` and its neighbours, `test_an_answer_without_a_limit_is_not_cut_while_a_larger_engine_idles`, `test_an_answer_without_a_limit_is_not_cut_while_the_larger_engine_restarts`,
`test_an_answer_goes_where_it_has_room_though_a_small_engine_holds_its_prompt` and `a_name_or_a_long_prompt_goes_only_to_engines_that_can_serve_it`.

**Cost.** Without the flag, chats with no limit or a very large one use only the largest engines. After those are stopped for good, such chats get 503 for the 15 minutes in which they are awaited.
Where windows differ a little, streams that cannot move fill the largest engines first, and the router reads their bodies once more.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
