# A split SGLang whose windows differ refuses every chat without a limit

**Found by** an independent test (by a model), on scripted engines.

**How it shows.** With a prefiller's window of 8,192 and a decoder's of 4,096, a short chat with no `max_tokens` gets a 503, with no fault. Windows of 8,192 and 8,100 pass, and so does a chat with a limit.

**Cause.** Such a chat needs nearly the largest window of all its model's engines, and both sides of a pair must meet that need.

**Open.** The largest should be the lesser of the two roles' largest. The ledger's record of an engine has no role, so that needs a change of format. No fix was tried.

**Test.** `test_a_split_sglang_whose_windows_differ_answers_a_chat_that_fits_both`, which is expected to fail without a limit.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
