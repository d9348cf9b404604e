# How prompts are converted, rendered and remembered

[The manual](../docs/prompts.md) has what an operator acts on. These are the rules behind it.

## A model's folder

The folder that an engine names is vLLM's `root`, or SGLang's `tokenizer_path`. In the embedded vocabulary, code comes to about 3 bytes a token.

The vocabulary is the folder's `tokenizer.json`. The template is `chat_template.jinja`, or else `chat_template`
in `tokenizer_config.json`, which also gives variables such as `bos_token`. Where that setting is a list,
`tool_use` serves requests with tools and `default` the others. `POST /tokenize` shows what a request comes to.

## Requests that a router cannot render

When a model runs on real engines, a router does not refuse a request just because it cannot render it. It makes substitute keys that stay
the same over a session's turns, and the [bridge](../docs/engines.md) credits its engine with the keys of the requests
that it served. The session then stays on that engine, with no setting. The router's token count is an estimate.

| The request or model has | An engine's keys come from | A stand-in's answer |
|---|---|---|
| An image, audio or an unknown part | The template, with a hash in place of the part | 400 |
| No template, or one that fails | The tools and the messages, in order | 400 |
| No `tokenizer.json` | The embedded vocabulary | 400, unless the prompt is token ids |
| A message or tool of an unknown shape | Its JSON | 400 |
| A batch of prompts | The prompts joined, so the first decides | 400 |
| `n` above 1, or a `chat_template` | The usual rendering | 400 |
| Over 262,144 tokens | The first 6 MiB of text. The model's [window](../docs/engines.md#windows) applies | 400 |

## How engines prepare a chat

Engines prepare messages differently before they run the template. A router follows the kind of engine that
serves most of the model. For stand-ins and unknown engines it follows vLLM. It does for llama.cpp too, except that a tool then has just its
`name`, `description` and `parameters`.

| | vLLM 0.36 | SGLang 1.0 |
|---|---|---|
| Text parts, for a template that wants a string | Joined with line breaks | Joined with spaces |
| A call's `arguments` | Parsed. Anything but an object counts as `{}` | Parsed. The engine refuses anything but an object |
| A tool's fields | `name`, `description`, `parameters`, then `strict` and `defer_loading` if given | The same fields, in the client's order |
| `tool_choice` | Does not change the prompt | Hides the tools that it rules out |
| `developer` messages, if the template lacks the role | They and the system messages become one opening message | Passed on |
| A system line that begins `x-anthropic-billing-header` | Dropped | Kept |
| `reasoning_effort` | Also sets `enable_thinking` | Also sets `enable_thinking` and `thinking` |
| A final assistant message | Passed on | Becomes the user's |

`chat_template_kwargs`, `continue_final_message` and a message's reasoning reach the template too. A template that asks for the time gets the start of
the day in UTC, so its prompts are the same at every router until that day ends. Run engines in UTC, or their keys differ from the router's for part of each day.

The tokens equal those that each engine's own code gives, for a set of awkward chats on the 220 templates in Hugging Face's
`trl` 1.21. `crates/prompt/tests/real/engines.py` records those, and needs the engine installed but no weights.

The differences below are known. Where one applies, the router's keys do not match the engine's events, so the router learns of
evictions [less exactly](../docs/engines.md#credit). Sessions still stay on their engine.

- The router does not see an engine's `--chat-template` or `--default-chat-template-kwargs`.
- Engines render some models in code rather than by a template, among them gpt-oss and DeepSeek V3.2.
- Older releases differ in details. For an SGLang before 1.0 the router follows 0.5.23, which adds a field to every tool.
  Of the same chats, 97% then come to its tokens.
- vLLM loads a vocabulary through `transformers`, which for some models overrides part of `tokenizer.json`. With
  SmolLM2, white space before a digit then comes to other tokens.

## Converting Messages and Responses

Requests to `/v1/messages` and `/v1/responses` are converted to a chat, and that chat is both rendered and sent
to the engine. So they share blocks and the memo with chats. [The API](../docs/api.md#what-is-carried-over) lists what is refused.

| Input | What the model gets |
|---|---|
| Claude Code's `x-anthropic-billing-header` line | Nothing, on every kind of engine |
| `instructions`, and the system and `developer` messages at the start | One system message |
| A text document or a search result | Its title and text, between tags |
| A tool's result that is marked as an error | `[The tool failed]`, and then the result |
| Images in tools' results | A numbered note in each result, and the images in a message from the user after the last result |
| A call whose `arguments` are not a JSON object, as when it was cut short | `{"INVALID_JSON": "the text"}` |
| A custom tool | A function of one string, whose description has the grammar |
| A namespace's tools | Functions named `namespace__name`. The first has the namespace's description |
| A tool's `input_examples` or `output_schema` | A paragraph in its description |
| Tools that were added, removed or found by a search | One list, of the tools that are offered at the conversation's end |
| On llama.cpp, the choice of one tool | Only that tool, and it must make a call |
| On llama.cpp, stop strings | A stream without them. The router ends it at the first in its text, since that engine would not say which it had met |
| The provider's own search for tools | Every deferred tool, at once |
| `text.verbosity` of `low` or `high` | A sentence at the end of the system message |

Templates refuse some of what agents send, or print nothing for it. A router therefore tries small chats on the
template of the model's [tokeniser](../docs/prompts.md#choosing-a-tokeniser), and fits each converted request to it.

| Input | What the router does | Without a tokeniser |
|---|---|---|
| A later system or `developer` message | Leaves it in place as a system message if the template takes one after every role, and otherwise passes it as the user's text. Moving it to the top would change the whole prompt | The user's text |
| An effort | Takes the nearest effort that the template knows, or the higher if two are equally near. Sets the two switches below if it has `thinking`, or has `enable_thinking` and no effort `none` | Unchanged |
| `thinking` | Sets `enable_thinking` and `thinking`, unless `chat_template_kwargs` has either. If the template switches thinking only by the effort, the router also picks an effort. If it always opens a thought, nothing turns thinking off, since the engine would then give the reasoning as text | The two switches, which the bridge takes out for such a template. For Mistral's own tokeniser it makes them an effort |
| A reference to a tool | Passes it on if the template prints references and the engine is not llama.cpp, and otherwise writes the tool's definition in its place | The definition |
| Two messages in a row from the user | Joins them if the template demands that the user and the assistant alternate | Unchanged |
| The user's or the system's text straight after a tool's result | Adds it to that result, with a label, if the template would otherwise drop the turn's reasoning, or demands an answer first | The same, if the turn has reasoning |
| An image in or straight after a tool's result | Repeats the turn's reasoning in that result, if the template drops it at the user's message that shows the image | The same, if the turn has reasoning |
| An answer with both text and calls | Makes two messages if the template would drop the text. If it refuses those, the text goes ahead of the call's result, with a label | Unchanged |
| Several calls in one answer | Puts each call just before its result, if the template takes only one in a message | Unchanged |
| Results in another order than their calls | Puts them in the calls' order, since most templates print no id. One that comes in a later turn gets a label | The same |
| An answer whose [text](../docs/prompts.md#reasoning-in-earlier-answers) has `</think>` | Gives it blank reasoning if the template has that tag, so that it does not cut the text there | Blank reasoning |
| An answer that mentions a tag at which the template always cuts | Puts a backslash after the tag's `<`, except in reasoning that begins the answer's text. In a call that is written as text, the `<` becomes `\u003c` | Only for Gemma's `<\|channel>` |
| A tool's schema | Repeats it in the tool's description, unless the template prints schemas as JSON. Those with a syntax of their own, such as Gemma 4's and gpt-oss's, leave parts out | The bridge does so |
| A string, on SGLang | Makes it a list of one part, if the template prints only those | Unchanged |
| The opening system message | Passes it as the user's text, if the template does not always print it | Unchanged |
| Tools, calls or results that the template does not print | Writes the tools into the system message, calls as the assistant's text, and results as the user's | Unchanged |

The router then checks that the rendered prompt has every text and call, and the tools, and otherwise gives a 400 that quotes the missing part. Reasoning is exempt,
since models expect the reasoning of earlier turns to be dropped. So is the text beside a call on a template that treats it as reasoning, as gpt-oss's does.
If engines run with a `--chat-template`, put that template in the router's folder too.

The bridge repeats this check at the engine, since its template may differ. If routers have no tokeniser, only the bridge checks:

| The engine | The check |
|---|---|
| Renders chats, as current vLLM, SGLang and llama.cpp do | It renders the chat, with `/tokenize` and `/detokenize` or `/apply-template`. For gpt-oss on vLLM it uses `/v1/chat/completions/render`, or else counts as below |
| Renders none | If routers have the tokeniser, it answers two short chats for each new kind of part, and must count more tokens in the one where that part is longer. Without it, a request with a system message, tools, calls or results gets a 400 |
| Renders none, and its bridge has `--trust-template` | None |

## What a request costs

Copying a list costs a template one step for every two items. An engine is sent the body with its broken surrogates repaired.

While a large body is being read and tokenised, the most memory that it could need counts against the router's
[memory for requests](../docs/api.md#limits). That is at most 256 MiB, and 24 MiB for the allocator.

## The memo

A router remembers which block keys the openings of earlier prompts came to, so it tokenises only what
is new and about 250 bytes before that. This works inside a long message, and for completions' text and
token ids. It never changes a result. Each tenant, salt and model has entries of its own.

`--memo-mib` sets its size: by default an eighth of the memory up to 1,600 MiB. Past 32 GB it is a twentieth, up to 4 GiB. Keys take 1.2 bytes a token, so 1,600 MiB hold about 45,000 repositories of 30,000 tokens.
Openings that were seen once go first. `quillpath_memo_bytes` shows its use.

Text is remembered only if the tokeniser is known to split at spaces, so that later text cannot change earlier tokens. Others work, but tokenise
every prompt whole, at about six times the [CPU](../docs/benchmarks/router.md).

| Remembered | Tokenised whole |
|---|---|
| BPE with the word patterns of GPT-2, SmolLM2, Llama 3, Qwen, gpt-oss, Mistral's Tekken, Kimi or DeepSeek, and no normaliser but NFC | Any other pattern or normaliser, a prefix space, or an added token that must be a whole word. That includes SentencePiece vocabularies, such as those of Llama 2, Gemma and T5 |

Text is remembered up to a break: a space after a visible ASCII character, a line break after an ASCII
letter or digit, or `。`, `，` or `、` after an ideograph or hiragana. A long stretch with none, such as
base64, is remembered only once a break follows it.

Up to a fifth of it holds the text of agents' recent histories, so that a turn which only adds calls and results is read from near its end. That needs a template in which
a step cannot affect distant ones, such as Qwen3's or GLM 4's. Other chats are read whole, at about 4 µs a call. So are those that have a `cache_salt` after their messages, and over 4 KiB from the body's end.
