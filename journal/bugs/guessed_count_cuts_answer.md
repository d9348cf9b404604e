# A guessed count sent a request to a window that was too small (open in part)

**Found by** an independent test (by a model), on live llama.cpp with windows of 1,024 and 2,048 and no `--tokenizer`.

**How it showed.** A chat of numbers had 925 tokens and a `max_tokens` of 300. About half of the answers ended after 99 tokens at the small engine. With 1,125 tokens, which the router took for 829, six of eight got that engine's 400.

**Cause.** The choice of a window took a count in the router's own vocabulary for exact.

**Fix.** Such a prompt needs room for four times its count. Digits can differ threefold, and four is about a token for each byte of prose.
That doubt rules out no window within a sixteenth of the largest, so engines that are nearly alike keep their spread and their hits. An answer that fills one of those goes on in the largest.
If one refuses a request for its window, the bridge says that it is out of room, and the request begins again in the largest. That also covers images that are larger than was thought.

**Open.** A stream that cannot move still ends at a window within that sixteenth, if only the guess's error takes it there. Beginning it in the largest would take every such stream above a quarter of the window from the engine that holds its prompt, so that was not built.
A fix needs the bridge to have its engine count the prompt first.

**Cost.** Without `--tokenizer`, a prompt above a quarter of a small window uses only the larger engines, and waits or is refused while those are full or away. Within a sixteenth, a request that fits no window is refused by two engines in turn.
The doubt moves no session to another version, just as an image does not.

**Tests.** `test_a_prompt_that_is_longer_than_was_guessed_gets_the_larger_window` and the three after it. `test_a_stream_that_cannot_move_is_not_cut_for_a_guess` is expected to fail.
