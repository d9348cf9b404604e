# Short chats were refused while smaller engines idled

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** Of six engines one had a window 16 tokens larger. Every chat without `max_tokens` went to it, and most got 429.

**Cause.** [The room that a chat seeks](no_room_for_answer.md) was a hard need, capped at the exact largest window.

**Fix.** Where no engine has the room, those within a sixteenth of the largest's count as alike. That does not help a fleet of small engines with one large.
There, chats at first fell back on the smaller engines, which cut long answers. Now they do so only with `--answer-room`.

**Test.** `test_chats_without_a_limit_use_all_engines_that_are_alike_or_have_the_declared_room`.

**Cost.** An answer that fills such a window has to [go on in the very largest](no_room_for_answer.md).
