# One window for a model's name

**The problem.** Engines of one name could have different windows, and the router chose among them by its count of the prompt. Without the model's tokeniser that count is a guess.
Nine known issues came from that choice, and two gave a short answer with status 200: [no_room_for_answer](bugs/no_room_for_answer.md) and [guessed_count_cuts_answer](bugs/guessed_count_cuts_answer.md).
Their pages list the earlier repairs: a sixteenth of slack, four times the guess, an early claim on the largest window, an end that was held back. Each left a case open, since a short chat and a long one look alike until the answer ends.

**The decision.** A name has one window, and no count chooses an engine. `Wish`, `Claim`, `OutOfRoom`, `HeldEnd`, `--answer-room`, both `room.rs` and the first router's search for the truest refusal are gone.
The cost is that a larger engine's extra room needs a name of its own.

## Where the window comes from

These options were weighed, and only the last was built.

| Option | Against it |
|---|---|
| The least of the engines that are running | One small newcomer shrinks the name, and agents that were told the old window overflow |
| The greatest that any cell has seen | It merges simply and never shrinks. But a new cell with larger engines would turn away every engine of the old cells |
| **The earliest cell's, until one is declared** | Cells that start together with different windows get whichever was first. `--window` settles that |

A router declares its flag once for each start. If it did so at every review, two routers with different flags would overwrite each other without end.

An engine that tells no window cannot be compared, so it needs the declaration too. A name whose first engines told none records that. Otherwise the first engine that did tell would fix the window, and turn all of them away.

## Engines that are larger

Turning smaller engines away ends the cut answers. But a larger engine would still answer what the others refuse, and a session would work or fail by where it landed. So the bridge holds a request to the name's window, which needs the prompt's exact length.

| Option | Verdict |
|---|---|
| Use the router's count | It is often a guess, and even a model's own files [differ from its engine](finding-tokenisers.md) |
| Cut the stream in the bridge, by running counts | llama.cpp has none, an event may hold several tokens, and a prompt that is too long would be computed before it was refused |
| Send the request, and count only after a refusal | Free when all fits, but a larger engine never refuses. It would also need a second send in the plain, split and moved paths |
| **Ask the engine's `/tokenize` first, if the request may be near the end** | Chosen. It is one step before any path, and the same step fits Claude Code's limit |

"May be near" is an upper bound: a token for each byte, or the router's exact count and an eighth, with 1,024 more for a template. vLLM and llama.cpp with the name's own window are never asked.

On vLLM, a limit in the request replaces the model's default from `generation_config.json`. So a chat with no limit gets the lesser of that and the room.

**Left open:** [what the engine cannot count](bugs/uncounted_prompt_passes_window.md). It errs towards a longer answer, never a shorter one.

## Fitting the limit

Claude Code asks for 32,000 tokens on every turn. By their sources, vLLM 0.32 lowers a limit to the room that is left unless the limit alone passes the window, and SGLang 1.0.2 refuses. The refusal names the context length, so the agent was told that a greeting was too long.

SGLang keeps six tokens from a prompt, and its EAGLE drafts from both prompt and answer. Its `max_req_input_len` looked like the way to learn that reserve, but sliding windows lower it too, which would have cut answers. The bridge reads the speculative settings instead.
The first version counted the request as it came. Reading SGLang's `/tokenize` showed that it checks a chat's limit too, so a limit above the window got no count and no fit. The limit is now lowered to the window first.
For most models that endpoint leaves images out. So where the text alone shows that a limit does not fit, a chat with images is sent with no limit, and the engine fills what is left.

## What was run

Two engines with windows of 512 and 1,024 ran behind `up`. Prompts of 500, 511, 512, 513, 700 and 1,100 tokens were sent as chats and as ids, with limits from 5 to 32,000 and with none. Each of the 20 cases was sent, streamed and whole in turn, until both engines had had it.

| | Cases in which both engines agreed |
|---|---|
| vLLM 0.32 on a CPU, with SmolLM2 | 20 of 20, in length, text and refusal. The router also found the tokeniser by `root`, and `/tokenize` gave vLLM's ids for numbered lines |
| llama.cpp, with a toy model | 20 of 20, in length and refusal |

Before the change, the same run on llama.cpp sent nearly all of those to the larger engine alone.

Claude Code said hello to a scripted SGLang with a window of 40,960. Its prompt had 19,871 tokens. Before, it printed "Prompt is too long". Now the engine got a limit of 21,089, and answered.

SGLang was not run. Its scripted stand-in in `tests/models/test_windows.py` follows the source.
