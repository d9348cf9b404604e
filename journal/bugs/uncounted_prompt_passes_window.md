# A larger engine goes past its name's window with what it cannot count (open)

**Found** while designing [one window for a name](../one-window.md), by a model.

**How it shows.** A name's window is 1,000, and an engine with 2,048 has no `/tokenize`. A chat of 900 tokens gets 1,148 from it, where an engine of 1,000 gives 100. The same holds for images on SGLang and llama.cpp, rankings and infills, and the longer prompts of a batch, which shares one limit.

**Cause.** The bridge needs the prompt's length to lower the limit.

**Tried.** Where `/tokenize` gave nothing, the bridge first sent the request with a limit of one token, and read the prompt's length in its usage. The expected failure then passed. A scripted engine with a window of 60,000, under a name with 30,000, computed 4,000 tokens a second. Each column is one run.

| | As it is | With that count |
|---|--:|--:|
| Answer to a prompt of 8,000 tokens, with a limit of 29,000 | 29,000 | 22,000 |
| Tokens of that new prompt that were billed as computed | 8,000 | 16 |
| Of twelve such prompts at once, answered | 4 | 1 |
| Another tenant's short chat beside them | 1.1 s | 3.1 s |

It was not kept. The count computes the prompt outside the queue, so it escapes bills, limits and fairness. Counting at the request's own turn would mend that, but an engine with no cache would compute each such prompt twice, and a ranking or a batch still could not be fitted. SGLang's refusal of too high a limit names the exact length, images included. By its source, though, `--allow-auto-truncate` makes it answer instead, and llama.cpp lowers the limit by itself.

**What is at stake.** The answer is the model's own, from the whole prompt, and within the client's limit. It is only longer than a smaller engine's, or given where that one refuses. Giving engines equal windows avoids it.

**Test.** `test_a_larger_engine_that_cannot_count_keeps_to_the_names_window`, which is expected to fail.
