# Odd chunks hid reasoning, ended an unfinished choice or broke a stream

**Found by** an independent test of answers (by a model).

**How it showed.** An empty `reasoning` hid `reasoning_content`. With `n` of 2, one finished choice let `[DONE]` pass for both. A call with the index -1 broke the stream.

**Cause.** Each was read too narrowly, and the bridge kept one flag for all choices.

**Fix.** Empty reasoning counts as absent, the index is signed, and the bridge parses each event's choices and judges each by itself.

**Test.** `every_choice_must_finish_for_a_known_reason`, and two tests in `test_translation.py`.

**Cost.** A bridge parses every event, where it used to search it.
