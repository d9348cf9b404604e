# A home cut a chat at its own small window, while another cell's large engine idled

**Found by** an independent test (by a model), which sent the same requests to engines in one cell and in several. 0.2.0 fails too.

**How it showed.** One cell had a window of 1,024 tokens and another of 8,192. Of 24 chats of 1,013 tokens with no `max_tokens`, the 11 whose home was the first got 11 tokens and `length`. In one cell, all got 7,179.

**Cause.** The window that a request needs in any cell counted a missing limit as one token, and left out images. The wish for the largest window was worked out only within each cell.

**Fix.** That wish also counts the other cells' engines that could begin now, so the home refers the chat. A lost or drained cell's window does not count, so that its loss refuses nothing.

**Tried first.** Taking the largest of all running engines abroad refused legal work in two ways, which a second independent test (by a model) found. If a cell was itself awaiting a still larger engine, it could not begin, and every such chat got a 503. And a larger engine of a kind that cannot take the request made its home give up, with a 400. Now a cell counts only by the rule that refers requests to it.

**Tests.** `test_a_chat_without_a_limit_gets_the_window_of_another_cell_while_that_runs` and the two after it.

**Cost.** Chats without a limit use only the cells with the largest windows, as they use only such engines within a cell. `--answer-room` spreads them again. When such a cell loses its largest engine, these chats get a 503 for about a second, until the other cells have heard. Within one cell they get it for as long as that engine is awaited.

**Open,** under [no_room_for_answer](no_room_for_answer.md). If the windows are within a sixteenth, the answer ends at its home's. An engine's stream [cannot change cells](engine_stream_dies_with_router.md), and referring every chat would idle a cell whose windows are a few tokens smaller. No fix was tried for unstreamed answers, which could be referred once they have filled the window.
