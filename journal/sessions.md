# What an agent's session needs from a conversion

Public reports of other gateways led to four cases. Each had status 200 or ended the session, and each was one example of a kind.

## Reasoning within a turn

Templates drop all reasoning before the user's last message. Claude Code puts reminders beside results, we passed them as the user's,
and the model saw 0 of its 6 thoughts.

| Option | Result |
|---|---|
| A template's own switch, such as `preserve_thinking` | Few have one, and it also keeps earlier turns |
| Repeat the reasoning in the result | Works on any template, but the prompt changes from the turn's first thought, so the cache misses |
| Put the text into the result, with a label (chosen) | 6 of 6 thoughts, and all of the last prompt can hit. A real interruption by the user goes there too, as nothing tells the two apart |

Text is moved only if the turn has reasoning and a trial shows that the template would drop it, or the template is unknown. An image cannot go into a result on
most templates, so there the second option is used. The first trial had reasoning only in its own field, and missed LFM 2.5's template, which cuts it from the text.

**Client libraries.** Each ran three steps against a scripted engine, whole and streamed.

| Library | Before | Needed |
|---|---|---|
| pydantic-ai, Messages | Sent thinking back as text | A signature |
| LangChain, Responses | Dropped it when streaming, or with `store: false` | `encrypted_content` |
| LiteLLM, Responses | Dropped it | The same |
| Vercel's AI SDK, Responses with `store: false` | Dropped it | The same |
| OpenAI's Agents SDK | Looped until its limit of turns | Unique ids |

All now give both thoughts back, as do their other formats. Some send only `encrypted_content`, so it holds the text in base64, after a mark that tells it from a provider's.
That sends reasoning a little over twice. Vercel's default sends `item_reference`, which needs state, and gets its 400: an item's id is sent before its text, so it cannot carry that.

## A format beside tools

| Engine, by its source | With a format and tools |
|---|---|
| vLLM 0.36 | The format binds everything, unless a tool is strict and the parser has structural tags. Gemma 4's and Mistral's have none |
| SGLang 1.0.1 | The same, except on models with a response template. A forced call is refused |
| llama.cpp | The format binds everything, even if a call is forced |

Marking a tool strict would have passed the case, and worked only on some parsers of one engine. A 400 refuses `codex exec --output-schema`. Asking twice, the second time with the
format, doubles the last step and cannot stream. All three can force a call, so the format became a function.

On live vLLM 0.32 with a model of 135M, five seeds gave three answers of the format and two calls. On live llama.cpp the same model wrote prose until its limit in four of five, since
that engine allows text before a forced call. A line in the system message now says how to answer; its effect was not measured. Codex 0.182 ran a tool and then printed its JSON, on a scripted engine.

Chat completions were first left out, as they are relayed byte for byte. That left OpenAI's `parse` with an answer that looked complete and had read nothing, so they now get the same function.
Converting the whole chat would have refused or rearranged fields that work today. Only `tools`, `tool_choice`, the format and the first message change, and calls keep their engine's ids, since the next turn may be relayed.
vLLM's strict tools are not spared: whether they allow both depends on its parser, which it does not name. What describes tokens, such as `logprobs`, would describe the call and not the text, and is refused.
So are several answers, because the reader of an engine's response follows one.
On live vLLM 0.32 with the Hermes parser, `parse` got calls and answers, streamed and not. That parser allows both by itself if a tool is strict, and there the function costs tokens: 48 for an answer, in place of 10.

An independent test (by a model) ran vLLM 0.32's `qwen3_coder` parser on such a call. It takes an argument's type from its `type` alone, so a member that was a `$ref`, as every nested Pydantic model is, came back as a string of JSON,
and a `const` of 3 as `"3"`. Those members now get the `type` that they imply. Copying the definitions in would have multiplied the schema's length, and cannot end on a recursive one.

## Ids

Renaming only an id that the history holds misses one that the client has compacted away and still remembers. A new random id would reach Kimi's template, whose model imitates the ids that it sees.
So every id gets a random ending, which comes off when it returns, after results have been paired with calls.

## Refusals

A list of whole phrases missed each new limit. Now any client error that speaks of images, on a request that has some, counts. The window is looked for first, since vLLM's advice about it mentions images.
llama.cpp refuses images with a 500, which becomes a 400. Both kinds were checked on both live engines.

We expected Codex to drop an image at OpenAI's words for it. Codex 0.182 shows "Invalid image" and sends it again on the next turn, so that thread is lost whatever we say. It does compact after an overflow.
Dropping every refused image would change a request unasked, and calling it an overflow would make Codex throw history away. But the history shows which images the user has seen refused: the user speaks again after them, with no answer between.
So if an engine refuses Codex's images, the router puts a note in place of those alone and asks once more. A new image still gets its 400. This keeps no state, and costs each later turn a quick refusal, with a line in the log.
