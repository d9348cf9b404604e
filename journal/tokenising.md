# Rendering chats as the engine does

A block key is a hash of tokens. If the router's tokens differ from an engine's in one place, the engine's
events name none of the router's later keys. So the template runs in minijinja with the environment that
Hugging Face gives it, and messages are reshaped as the engine reshapes them. unrendered.md covers what
happens when that fails.

## What a wide comparison found

SmolLM2's template and the embedded one passed at once, which proved little: they only join strings.
Hugging Face's `trl` package ships the templates of many current models. We ran 118 of them against
`transformers`, with five chats each: tools, a tool call, content parts, a thinking switch and no
generation prompt. Nine templates differed, for two reasons.

| Difference | Templates | Fix |
|---|---|---|
| `none is iterable` is true in minijinja. Templates ask it of absent tools, and then take their length | Qwen3-Coder, Nemotron 3 | Our own `iterable` test. Every request without tools had been refused |
| Python prints `1e-05`, and minijinja does not pad the exponent | The same, and SmolLM3 | Printing goes through the writer that `tojson` already needed |

All 118 then agreed. CI keeps nine of them, on four tokenisers, to stay near a minute. Qwen's and Llama's real
vocabularies could not be downloaded, so their word patterns are tested on the embedded vocabulary.

## Comparing with the engines themselves

That test restated vLLM on both sides, so it could not see what we had misread. In front of real engines, a tool's
`strict` flag or SGLang's order of fields took the router's credit from 96% to 2%. `crates/prompt/tests/real/engines.py` now runs
the request classes and renderers of vLLM 0.36 and SGLang 1.0.1, with no weights, over 220 templates and 25 requests.

Our new reading of both sources was still wrong for 70 of the first 5,718 requests.

| Difference | Outcome |
|---|---|
| vLLM drops empty text parts, except from a tool's result when the template wants parts | Fixed |
| SGLang sets `low_effort` for Nemotron | Fixed |
| SGLang tokenises the text of a continued message by itself | Left, and not compared. Only the last tokens differ |
| For GLM, vLLM turns a tool search's result into references, if the tools were already declared | Left, and not compared. The engine gets our conversion, so the keys agree |
| vLLM's Responses API orders a call's fields differently from its chats | The engine gets a chat, so the comparison now goes through one |
| With SmolLM2, vLLM gave other tokens for the same text | `transformers` 5 rebuilds the splitter from the tokeniser's class, and drops the step for digits. SGLang does not. Left, and the comparison names the plain class |

All 8,981 requests that the engines accept now agree. Live vLLM 0.32 counted the same tokens as the router for all 21
chats. Live SGLang 0.5.23 did for those without tools, and counted 7 or 8 more for each tool, since it adds a null
field that 1.0 does not. We follow the newest release, and do not ask an engine for its version.

Whether a template wants parts or text is decided by patterns in its source, where the engines walk the syntax tree.
minijinja offers its tree only as an unstable interface. The patterns follow aliases of `messages` and macro arguments.

## The embedded vocabulary

It had to be our own, and a vocabulary learnt from this repository's code would change with it. So
`train.py` runs BPE on spellings of a word list, as code would write them. 5,000 merges gave 2.9 bytes a
token on this crate's source; more words and 8,000 merges passed 3. SmolLM2 gives 3.3 on the Rust of
the router benchmark.

## One giant word

We assumed that cost follows length. It does not when the splitter finds no word ends: 16 MB of one
letter took 3 s with SmolLM2 and 16 MB of spaces 7 s, only to be found too long. A bound from the
longest token does not help, since some tokens are 64 spaces. Text over 1.5 MiB is now first counted in
slices of 64 KiB, and refused once it is an eighth over the limit: 27 to 85 ms for those inputs. With
SmolLM2 the spaces come to 250,000 tokens, which is a legal prompt, so words have a limit too (request-cost.md).

## The rules in detail

A router prepares a chat as the model's engines do. For llama.cpp it follows vLLM, except that a tool has only its `name`, `description` and `parameters`.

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

The tokens equal those that each engine's own code gives, for a set of awkward chats on the 220 templates in Hugging Face's
`trl` 1.21. `crates/prompt/tests/real/engines.py` records those, and needs the engine installed but no weights.

SGLang 0.5.23 adds a field to every tool, and 97% of the same chats come to its tokens. A template that asks for the time gets the start of the day in UTC, so that every router renders the same prompt.
