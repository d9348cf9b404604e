# A split SGLang's smaller prefiller refuses a prompt that a larger one takes

**Found by** an independent test (by a model), on scripted engines.

**How it shows.** The prefillers have windows of 1,024 and 2,048. Without `--tokenizer`, a chat of 1,100 tokens was guessed at 420, and got the smaller one's 400 in 10 of 20 tries. Split vLLM passes.

**Cause.** A bridge [hands such a refusal back](guessed_count_cuts_answer.md) for any job but a prefill.

**Open.** No fix was tried. The router would have to take that message from a prefiller, and end the decoder's half.

**Test.** `test_a_prompt_that_a_split_sglangs_smaller_prefiller_refuses_goes_to_the_larger`, which is expected to fail.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
