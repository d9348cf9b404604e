# An empty turn from the user made the last answer a prefill

**Found by** an independent test of clients and connectors (by a model).

**How it showed.** Messages that ended with an empty block continued the answer before it.

**Cause.** The turn was dropped before the last role was looked at.

**Fix.** An empty turn after an answer is kept, as in a chat.

**Test.** `an_empty_turn_from_the_user_still_asks_for_a_new_answer`.

**Cost.** None.
