# Short chats were refused while smaller engines idled

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** Of six engines one had a window 16 tokens larger. Every chat without `max_tokens` went to it, and most got 429.

**Cause.** [The room that a chat seeks](no_room_for_answer.md) was a hard need, capped at the exact largest window.

**Fix.** Where no engine has the room, those within a sixteenth of the largest's count as alike. That alone would not help a
fleet of small engines with one large, so the 8,192 tokens are only a first choice: a chat that cannot be placed there makes do
with 1,024.

**Test.** `test_short_chats_go_to_smaller_engines_while_the_largest_is_full`.

**Cost.** While the larger engines are full, an answer without a limit may end at a smaller window. A chat that is held is
weighed twice.
