# `load` called broken streams right

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** Behind a proxy that sent `[DONE]` after two of eight tokens, or gave the first token a `finish_reason` of `stop`, `load` said "10 checked, 0 wrong".
An SDK would have stopped there. Behind one that sent only comments, it waited for ever.

**Cause.** It joined all the text on the connection, kept only the last reason, and restarted its patience at every frame.

**Fix.** Any event after `[DONE]`, and text or another reason after a `finish_reason`, fails the request. Only new text restarts the patience.

**Test.** `nothing_may_follow_the_end_of_an_answer` and `comments_do_not_keep_a_stream_without_tokens_alive`. The tests' mock router had itself put a `finish_reason`
on every token, which is how this went unseen, and now puts it on the last.

**Cost.** None. The fault harness has a client of its own, which already refused events after a stream's end.
