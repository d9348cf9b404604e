# Keys for requests that a router cannot render

**The problem.** The router refused what it could not tokenise. One screenshot, or one call whose arguments were cut
short, made every later turn of a session a 400. Models with no Jinja template or `tokenizer.json` could not be served.

An engine's keys only steer routing, and the bridge can credit its engine with the router's keys of the requests that it
served. So the keys need not be the engine's. They have only to be the same over a session's turns.

| Option | Outcome |
|---|---|
| Ask an engine's `/tokenize` | Not built. It adds a round trip and the engine's own tokenising to every request |
| Key the body's raw bytes | Our first plan. Clients move `cache_control` markers and change a billing line on every turn, base64 would count as tokens, and a session's first image would change all its keys |
| Render as usual, and put a stand-in text in place of only what cannot be rendered | Chosen. The keys before that place stay as they were, and the memo works unchanged |

We first keyed the whole body as JSON when one message had an unknown shape. That changed all of a session's keys
at once, and such sessions got 92% of the hits of the others. Now only that message is taken as its JSON.

## Measured

Four scripted engines that render with `transformers` served 32 sessions of six turns, eight at a time. The figure is the
share of each turn's previous prompt that the engine found cached. It is the worst of three runs.

| The router had | Hits |
|---|--:|
| The right template | 99.3% |
| The right template, and a screenshot in every other turn | 99.0% |
| The right template, and a message of an unknown shape | 99.7% |
| No `--tokenizer` | 99.6% |
| Another model's template and vocabulary | 99.8% |
| No template | 99.7% |
| No `tokenizer.json` | 99.4% |

Those engines never evict. With two live engines and six short sessions, half of them through the Messages API, we tried
no `--tokenizer`, no template and no `tokenizer.json`. On SGLang each got the same hits as the right template. On vLLM the
last got 96% of them, and the other two 100%.

An image counts as about 15 tokens, so the router underestimates the work of a prompt that has new images.

## Later system messages

Claude Code sends reminders as system messages in the middle of a conversation, and templates such as Qwen's refuse
those. vLLM then merges them into the opening system message, so every new reminder changes the whole prompt. Since the
router writes the chat that the engine gets, it passes them as the user's text instead, which only adds to the prompt.
The model sees them with less authority, so they stay system messages wherever the template is known to take them.

## Releases that differ

SGLang 0.5.23 adds `"defer_loading": null` to every tool and 1.0.1 does not. llama.cpp drops `strict` and fills in an empty
description. With either, every request with tools was miscounted, and the alarm blamed the tokeniser. Bridges now read
SGLang's release from `/server_info`, and routers have a dialect for each. The alarm names both possible causes, since a count cannot tell them apart.

## The rules in detail

| The request or model has | An engine's keys come from | A stand-in's answer |
|---|---|---|
| An image, audio or an unknown part | The template, with a hash in place of the part | 400 |
| No template, or one that fails | The tools and the messages, in order | 400 |
| No `tokenizer.json` | The embedded vocabulary | 400, unless the prompt is token ids |
| A message or tool of an unknown shape | Its JSON | 400 |
| A batch of prompts | The prompts joined, so the first decides | 400 |
| `n` above 1, or a `chat_template` | The usual rendering | 400 |
| Over 262,144 tokens | The first 6 MiB of text. The engine applies its own window | 400 |
