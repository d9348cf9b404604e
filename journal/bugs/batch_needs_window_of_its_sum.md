# A batch needs a window for the sum of its prompts

**Found by** an independent test (by a model), on scripted engines and live vLLM 0.32.

**How it shows.** While the engine with a window of 2,048 was away, four prompts of 300 ids got a 503 beside an idle window of 1,024. Three got an answer. With all engines up, such batches use only the largest. 0.2.0 does the same.

**Cause.** A batch's prompts are joined as they are read, and their count chooses the window. Engines give each prompt a window of its own.

**Open.** No fix was tried. It needs the longest prompt's count to be kept beside the sum, and texts to be counted one by one.
For texts without `--tokenizer`, the sum now covers part of the guess's error. Without it, more batches would [get a smaller engine's 400](several_answers_refused_by_small_window.md), so that must be fixed first.

**Test.** `test_a_batch_takes_a_window_that_holds_each_of_its_prompts`, which is expected to fail.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
