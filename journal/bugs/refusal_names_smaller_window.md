# A prompt that fits no cell is refused with a smaller window

**Found by** an independent test (by a model).

**How it shows.** Two cells have windows of 1,024 and 2,048 tokens. A prompt of 3,000 is rightly refused, but for some conversations the error names 1,024. A client that believes it shortens its history more than it needs to. One cell names the larger.

**Cause.** The first router gives [the latest refusal for length](last_cell_words_long_prompts_refusal.md), and the order of cells follows from the conversation.

**What a fix needs.** None was tried. A refusal has its window only in the engine's own words, so the first router must take that from what each cell says of its models, and keep the refusal of the largest.

**Test.** `test_a_prompt_that_fits_no_window_is_refused_with_the_largest`, which is expected to fail.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
