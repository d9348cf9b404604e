# A cut stream was charged a token too many

**Found by** an independent test of recorded traffic (by a model).

**How it showed.** A chat that had three tokens before its client left was logged with four.

**Cause.** Each event counted as at least a token, also the one that only gives the role.

**Fix.** An event with a role, a finish reason or no choices counts only if it has text.

**Test.** `test_a_cut_stream_is_not_charged_for_the_event_that_gives_its_role`.

**Cost.** Three short searches in each event of an engine's stream.
