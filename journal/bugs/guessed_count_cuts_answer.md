# A guessed count sent a request to a window that was too small

**Found by** an independent test (by a model), on live llama.cpp with windows of 1,024 and 2,048 and no `--tokenizer`.

**How it showed.** A chat of numbers had 925 tokens and a `max_tokens` of 300. About half of the answers ended after 99 tokens at the small engine. With 1,125 tokens, which the router took for 829, six of eight got that engine's 400.

**Cause.** The choice of a window took a count in the router's own vocabulary for exact.

**Fix.** Such a prompt may begin wherever its count fits, but it is owed room for four times that. Digits can differ threefold, and four is about a token for each byte of prose.
An answer that fills a smaller window goes on in one of that size. If an engine refuses a request for its window, the bridge says that it is out of room, and the request begins again in the larger. That also covers images that are larger than was thought.
A stream that cannot move begins in the larger if its wait there is short, unless the smaller is within a sixteenth of it.

**Tried first.** Four times the count was a hard need. A second independent test (by a model) found three refusals of legal work in that. With the larger llama.cpp killed, a stream of 630 tokens ended in an error beside an idle window of 2,048. A split SGLang with windows of 8,192 and 4,096 refused every chat of 1,200 words. And a request that only the smaller engine's kind could take got a 400.

A third test (by a model) found that three whole answers were dropped and written again, because their tokens together passed the window. So a request with several answers is taken at its count.

**Open.** That leaves those as they were. If only the guess's error takes an answer to a smaller window's end, it still ends there when the larger engines are busy, away or in another cell. So does a stream that cannot move within the last sixteenth, since beginning it in the largest would take every such stream above a quarter of the window from the engine that holds its prompt.
A fix needs the bridge to have its engine count the prompt first.

**Cost.** Some prompts are computed twice, and so is an answer that reaches its own limit within 8 tokens of a smaller window. While the larger engines are away, a prompt that is too long for the others gets its 400 only after 7 to 8 s, and one that fits no window is refused by two engines in turn. Where windows differ much, streams that cannot move fill the larger engines first.

**Tests.** `test_a_prompt_that_is_longer_than_was_guessed_gets_the_larger_window` and those after it. `test_a_stream_that_cannot_move_is_not_cut_for_a_guess` is expected to fail.

**Closed.** A name now has [one window](../one-window.md), so nothing chooses among them. `tests/models/test_windows.py` has the tests that replace these.
