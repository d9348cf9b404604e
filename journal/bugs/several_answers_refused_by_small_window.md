# A request for several answers gets a smaller engine's 400

**Found by** an independent test (by a model), on scripted engines, live vLLM and live llama.cpp.

**How it shows.** Without `--tokenizer`, a chat with `n` of 2 had 1,100 tokens and was guessed at 400. An engine with a window of 1,024 refused 15 of 20, while one of 2,048 was idle. With one answer, none was refused. 0.2.0 does the same.

**Cause.** A request for several answers is [taken at its count](guessed_count_cuts_answer.md), since engines add up their tokens, and whole answers then seemed to have filled a window. So the bridge is told of no larger window, and passes the refusal on.

**Open.** No fix was tried. One number, `full_window`, tells a bridge both to hand back a refusal and to hand back a full answer.
If the doubt of the guess were restored, the bridge would have to tell whether one of several answers has filled the window. Skipping that check, or dividing the tokens among the answers, would cut answers that now begin again in the largest window.
A fix needs the bridge to compare the engine's count of each prompt, plus the request's own limit, with its window.

**Test.** `test_a_request_for_several_answers_that_a_window_refuses_goes_to_the_larger`, which is expected to fail.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
