# A guess that is too high refuses a prompt beside an idle engine

**Found by** an independent test (by a model), on live vLLM and on scripted engines.

**How it shows.** Without `--tokenizer`, a chat of 630 tokens was guessed at about 1,000. While the engine with a window of 2,048 was away, it got a 503, though one of 1,024 was idle.

**Cause.** The guess is the least window that a request takes.

**Open.** No fix was tried. As for [a guess that is too low](guessed_count_cuts_answer.md), the engine would have to count the prompt first.

**Test.** `test_a_prompt_that_is_shorter_than_was_guessed_is_not_refused_beside_its_window`, which is expected to fail.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
