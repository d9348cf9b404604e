# Messages and Responses: translate, or pass through

Claude Code speaks only Anthropic's Messages API and Codex only OpenAI's Responses API. Both got a 404.

## Engines are sent chats

vLLM and SGLang serve both endpoints, so passing a request through looked like the least work, and the bridge began that way.

| | Pass through | Translate in the router |
|---|---|---|
| The salt | SGLang 0.5.23 ignores `cache_salt` at `/v1/messages`, so tenants would share a cache there | That of chat, which the bridge tests |
| Exact prefixes | The router must copy each engine's conversion, version by version | The router makes the chat, so only chat rendering must match |
| The bridge | Three shapes of usage and three ends of a stream | One |
| Stand-ins | Need writers for both formats anyway | Use the same writers |
| What is lost | | Whatever an engine offers only on those endpoints, such as its built-in tools |

The first row decided it, so only translation was built. Against live vLLM the bridge predicted 76,976 cached tokens over a run of both
agents, and the engine reported 76,928.

## One row of blocks

An answer is blocks of text, reasoning or a call, and an ending. Two sources make it (a stand-in's tokens, an engine's chunks) and three formats
write it. A chat or completion from an engine still passes through untouched, since it may hold fields that we do not know.

Stand-ins' chats used to be copied together with no escaping. Through the common writer a token costs 0.11 to 0.13 µs in place of 0.09 to 0.10, where a
paced token costs 12. We kept the one writer.

Through a bridge the router also writes a chat and reads its chunks. With an unpaced stand-in engine on a very busy machine, that came to 1.09 to 1.14 times a chat's
CPU for Messages and 1.15 to 1.21 for Responses, over four runs of each of two prompts. Single pairs ranged from 0.9 to 1.7. A paced engine's cost for each event was not measured.

Chat chunks may mix the pieces of several calls, while a Messages block must be written in one run. Closing a block when another index
appears would corrupt mixed calls, and holding all calls would show nothing while a model writes a long file. The first call is streamed and the rest
wait for the end, with pings meanwhile.

A response's last events repeat its whole text, and a router that resumes a stream has none of it. Leaving it out would give SDKs a short
answer that looks whole. We first decoded from the start and sent only the new part, but at 50 tokens a second a resume after 500 then showed nothing
for 10 s. Now a second job decodes the old part meanwhile. The ids are made from the request's digest, since the SDK
refuses a stream whose response changes its id.

## Nothing is dropped in silence

We first copied vLLM's conversion and checked that our tokens equalled its own. That proved only that we lost the same things: documents in results, `is_error`,
rules about tools, a prefill. It was also wrong for SGLang, whose chat endpoint hands `developer` to the template unchanged. That comparison is gone.

| For a field that no code reads | Why not |
|---|---|
| Ignore it, and list the dangerous ones | That was the fault. The Messages beta has over 5,000 paths, and each release adds some |
| Pass it to the engine | Both engines ignore unknown fields, so it vanishes one step later. It could also collide with a chat's own, such as `n` |
| Refuse it by name (chosen) | A new agent's new field fails until we learn it. But it fails with its name, and not with a worse answer |

At first we refused them on stand-ins too. But no field can change a stand-in's answer, and the docs promised to ignore them.
So an unknown top-level field is refused only for engines.

Each reader lists the fields that it knows. A list could name a field that nobody reads, so `tests/api/test_sdk_fields.py` walks the SDKs' types and sends pairs of
requests that differ in one thing. The engine must see a difference, or the 400 must name the thing, or the test's table must give a reason why it is harmless.

Claude Code 2.1.358 and Codex 0.177.4, run against a scripted engine, settled what the types could not:

- A plain 400 for a PDF ends a Claude Code session for good, since every later turn holds it. A note in its place would keep the session but change the request.
  With the words "could not process PDF" in the 400, the agent removes the document itself and goes on. "Could not process image" does the same for a text-only model.
- Its `auto` mode sends `safeguards`, which no SDK defines. We guessed that it would fall back on a check of its own if we ignored the field, and then that it would if we refused it.
  It does neither, and denies the command both ways. So the field is ignored, which saves a round trip.
- Codex offers `web_search` on every turn, so that tool cannot be refused. Claude Code sends it alone when it wants a search, where leaving it out would invite invented results.
  So Codex's offer, known by its `external_web_access`, is left out unless the request rests on it, and any other is refused. Codex's grammars are the same
  kind of exception, and it parses those tools' input itself. Both bend the rule, since the provider's model might have searched or been constrained.
- vLLM refuses `thinking_token_budget` without a reasoning parser, and Claude Code's budget is `max_tokens` less one. A budget that cannot bind is not sent. SGLang's chat has no such field,
  and its own Messages endpoint ignores the budget too. A budget that could bind is refused there, and `adaptive` thinking needs none.

## Fitting to the template

We rendered what the engine got for both agents' recorded sessions (parallel results with images, a search for tools, later instructions) with `transformers`, unchanged as SGLang
passes it, and looked for a marker in each text. Of the 79 templates in `trl` 1.21 that take tools, 31 showed everything at 4998ff3 and 74 at cfda1f4. The rest were Llama 3.1 and 3.2
(one call a message), Mistral 7B and Nemo (they print the system prompt only before a last message from the user), and gpt-oss, which engines do not render by its template.

A table of models would be out of date in a month, and a template's source misleads: gpt-oss names `developer` but prints only the first such message. So the router renders small
chats when it loads a template. Two first probes were too kind. Mistral Medium takes a system message after the user but not after a tool, which is where Claude Code puts them. GLM-5.3 raises no
error for `medium`, but takes it as `max`; an effort counts as known only if it renders unlike a nonsense word, or the source names it.
A third was too eager: gpt-oss drops the text beside a call from earlier turns on purpose, and setting that text apart would have ended its turn early.

Probes alone cannot promise anything, so each request is now checked too.

| Check | Outcome |
|---|---|
| Look for each text in the rendering | Cheap, but it refuses a template that escapes or moves a text, as Llama 3.1's does with results. Not built alone |
| Render again with a numbered mark for each text | Exact, at the price of a second rendering of every request. Not built alone |
| **The first, and the second if that fails** | 2 to 6% more time on Qwen3's templates, and 60% more on Llama 3.1's, which always needs both |

Those are for parsing, keying and converting a session of 200 calls (193 kB): the best of 300, twice, in a development build on a busy machine.
The quick way can miss a dropped text if the same words are printed further on, before the next piece.

Refusing all that the check finds would have shut agents out of every model whose template lacks tools. So the probes also look for lost instructions,
tools, calls and results, which are then passed as text. We rendered one session with parallel calls through `transformers`, on all 220 templates in `trl` 1.21.
It is whole on 218, and none is refused. The other two are gpt-oss's, which drop the text beside an earlier call on purpose.

Tools that a search found used to stay out of the list of tools, to keep the prefix. They now join it, since engines parse and constrain calls by that list. On a template that cannot defer tools,
each search therefore costs one miss. `allowed_tools` costs the same, as neither engine's chat has it.
Claude Code 2.1.361 defers some of its own tools, and kept 1% of a 70 kB prompt when it loaded one. The manual's settings now include `ENABLE_TOOL_SEARCH=false`. Giving the template a shorter list
than the parser would need no setting, but SGLang and llama.cpp build both from one field, and nothing shows that a model which was not trained to will call a tool that its list lacks.

The checks are about 1% of a router's profile. On a session of 200 calls (190 kB), a converted request took 1.0 to 1.3 times the CPU of the same build's chat, against 0.9 to 1.15 before.
The machine was very busy, and the two builds had different link-time settings, so only those ratios compare.

## Endings

Any unknown finish reason used to count as a normal end, and the bridge knew only `abort`, spelt without a space. Both now share a list of the good reasons. An engine with a new word for success
will fail loudly, which is the cheaper mistake.

A call's `index` does not identify it: some of SGLang's parsers give every call 0. An id does not either, since engines repeat it, leave it out or derive it from the index. A new call begins at a name that comes
with another id or after whole arguments. We did not split on arguments alone, as a parser that sends them twice would then have a tool run twice.

## Sessions do not route

We expected to route by `prompt_cache_key` or the session headers. With an exact index there was nothing left to gain: later turns of both agents
hit all but their new text. A key would also pin a session to a worker that has lost its blocks. Sessions are used where the prefix cannot help, to keep
a conversation on one version of a model, and in the request log.

## What real clients showed

- Our test of `/prefetch` had a scripted backend. On a real cluster a request for no tokens looked finished before it began, and one such request stopped
  the router. It was on main for 25 minutes, until the fault check's author tried it. Every endpoint now has a test on a real cluster.
- Both agents treat an answer that reaches its length as an error, so they cannot be tried on stand-ins.
- Engines give no code to "context too long", and the agents shorten their history only on their own API's wording or code. The router adds those.
- In overload every 429 closed its connection, though only an unread body needs that.

## The rules in detail

Some parsers take the continuation of a text for reasoning. A stream therefore holds back such reasoning, and gives it as reasoning
if text follows, and otherwise as the text. What is held back can be the whole answer, as with DeepSeek-R1's parser, and it then comes in one piece at the end.

An answer that an engine breaks off, or ends for a reason that the router does not know, is an error. One that
ends in the middle of a call's arguments, or at its limit just before them or, unstreamed, anywhere after a call, counts as having reached its length. A message gives
arguments that are not a JSON object as `{"INVALID_JSON": "the text"}`. If their start has already been streamed, the stream ends with an error instead.

| Refused | Unless |
|---|---|
| `thinking.budget_tokens` on SGLang and llama.cpp | It is at least `max_tokens` minus one, as Claude Code's is, so that it would never take effect. vLLM takes any budget, with `--reasoning-parser` |
| On SGLang and llama.cpp, the fields of vLLM's that they lack: `thinking_token_budget`, `structured_outputs` and `include_stop_str_in_output`, and on llama.cpp also `min_tokens`, `repetition_penalty`, `stop_token_ids` and `skip_special_tokens: false` | |
| A custom tool's grammar, which no engine enforces | The request is Codex's, which shows by its `client_metadata` or its `originator` header, and the tool is `apply_patch` or `exec`. The model is shown the grammar, and Codex checks the input itself |
| A provider's web search | `tool_choice` rules it out, or the request is Codex's and this is the search that it offers on every turn. The model is not offered that one |

A request whose only tool is a web search, or that offers one and requires a call, is refused on stand-ins as well.

### Calls that were cut

An answer that may have been cut in a call ends with `max_tokens` or `incomplete`. That includes one that meets a stop sequence after a call has begun, unless a stream has had text since the call, or the engine's tokens show that the model had closed it.

An engine's parser closes a call that was cut, so the bridge asks for the answer's token ids where they are needed, and takes them out of the response again.

**Stops.** In Messages and Responses with tools, a stop sequence or token may fall within a call. The text of the ids shows whether the model had closed it: by its tags, its JSON or
Python's syntax. If not, the answer has run out. After a stop sequence that is also so if the engine gives no ids or the call has another form, since a cut call must not be run.

**vLLM before 0.33** says `tool_calls` of an unstreamed answer with calls, whatever ended it. The bridge says `length` if it reached a limit, and has it tried again if it was aborted.
Learning the engine's end token and settings takes a few tiny requests, some of which it logs as 400s.

### Conversions and fitting

| Input | What the model gets |
|---|---|
| A namespace's tools | Functions named `namespace__name`. The first has the namespace's description |
| On llama.cpp, the choice of one tool | Only that tool, and it must make a call |
| On llama.cpp, stop strings | A stream without them. The router ends it at the first in its text, since that engine would not say which it had met |

| Input | What the router does | Without `--tokenizer` |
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
| An answer whose text has `</think>` | Gives it blank reasoning if the template has that tag, so that it does not cut the text there | Blank reasoning |
| An answer that mentions a tag at which the template always cuts | Puts a backslash after the tag's `<`, except in reasoning that begins the answer's text. In a call that is written as text, the `<` becomes `\u003c` | Only for Gemma's `<\|channel>` |
| A tool's schema | Repeats it in the tool's description, unless the template prints schemas as JSON. Those with a syntax of their own, such as Gemma 4's and gpt-oss's, leave parts out | The bridge does so |
| A string, on SGLang | Makes it a list of one part, if the template prints only those | Unchanged |
| The opening system message | Passes it as the user's text, if the template does not always print it | Unchanged |
| Tools, calls or results that the template does not print | Writes the tools into the system message, calls as the assistant's text, and results as the user's | Unchanged |

The router then checks that the rendered prompt has every text and call, and the tools, and otherwise gives a 400 that quotes the missing part. Reasoning is exempt,
since models expect the reasoning of earlier turns to be dropped. So is the text beside a call on a template that treats it as reasoning, as gpt-oss's does.

Without `--tokenizer`, the bridge renders the chat with the engine's `/tokenize` and `/detokenize`, or with `/apply-template`.
