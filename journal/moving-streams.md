# Moving an engine's stream

## The problem

The first promise is that an accepted request gets its answer. On real engines it did not hold: the death of an
engine or a bridge cut every stream on it, and the fault check had to excuse those. A drain took as long as the
longest answer.

Stock vLLM can go on from token ids: `return_token_ids` names them, and `kv_transfer_params.prompt_token_ids`
gives a chat its prompt. But the detokeniser, the watch for stop strings and the parsers all begin afresh with a
request. On live vLLM 0.32, a plain continuation went wrong like this:

| Where it broke | What the client got |
|---|---|
| Within a character | The whole prompt, as content |
| Within a call | The rest of the call, as content |
| Near a stop string | Withheld text was lost, and a stop across the break was missed |
| Under a grammar | A second object inside the first |
| On vLLM 0.36 without `--enable-prompt-token-ids`, or with media | The answer again from its start, since the ids are ignored |

## Options for calls

| Option | Result |
|---|---|
| Hold a call back until it closes | Not built. Every unbroken call would stop streaming, to serve the rare broken one |
| vLLM's `generate` and `derender` | Not built. They need `--enable-scale-out`, and derender parses the whole answer again for each chunk. They would shorten the pause within a long call |
| Parse calls in the bridge | Not built. vLLM has dozens of parsers, and some convert XML to JSON |
| Have the engine write the call again, and compare | Works when it is greedy. A sampled call goes another way at its first free choice |
| Force it by a structural tag of `token` elements | The first such request worked. All 7 later ones with other ids got a 500: xgrammar 0.2.8 masked for the first one's ids. Its cache of rules seems not to tell them apart |
| **Force it by `const_string`, then `any_text`** | Chosen. The engine's own parser and stop strings run over the whole call, so nothing is assumed of its format |

The price is a pause as long as the decoding of the part of the call that the client has.

## The design

**The router only keeps bytes.** A bridge sends a *trail* with each batch of events: a head of about 70 bytes once,
4 bytes a token, and a note of about 70 bytes that replaces the last. The note has a digest of all that the client
has, the last 32 bytes of text, and where the first and the latest call began. The prompt's ids are not sent, only their hash.
The next bridge gets them from `/tokenize`, or from a first event, and compares.

**An open attempt is parked, not cancelled.** A freeze may be a pause, and a draining engine is sound. If the old attempt
were dropped, a continuation that cannot be proved would cut a stream that used to survive. Its updates stay unread
instead, and the request goes back to them. So a false alarm costs a prompt, and a bridge can call its engine frozen after 2 s.

**The next bridge tries plans, the quickest first,** and relays nothing until one is proved. Each must first show the right prompt ids.

1. *Join.* `/detokenize` shows where the client is in the last tokens' text. The prompt ends at the next token
   that completes a character, and that leaves no start of a stop string or of a tag. The bridge adds any withheld text. The proof
   is that the new parser passes a word on unchanged, in the same part of the answer. That catches parsers which take a leading bracket for a call,
   drop leading space, or miss that reasoning is open.
2. *Repeat* from the last word, the last call, the first call or the start, forced if need be. The proof is the digest.

Engines that give no ids can only repeat from the start: SGLang refuses `return_token_ids` in a streamed chat, and llama.cpp's
OpenAI events have none, even with `return_tokens`. Going on from the text was rejected, since it is tokenised anew and may
then differ by more than rounding.

**Settings that a request does not show.** vLLM may have default penalties and a limit of its own. The first event of
`/v1/responses` repeats the penalties, and a refusal of `min_tokens` names the limit. A refusal of the id -1 shows whether ids are taken.
Its thinking budget and `repetition_penalty` count the prompt too, so those requests move. Forcing would displace a grammar that the
engine puts on calls unasked, as GLM's parser and `--tool-strict-level` do. No page shows that, but only such an engine parses a request's format before it checks `min_tokens`.
So a format with no type gets another refusal there, and its calls are not forced.

## What live engines showed

`bench/live/moves.py` cuts streams at every token. No small public model reasons and calls tools, so `parrot.py` trains one in a minute. It found
six faults that the scripted engine had not:

- The client's last 32 bytes can span a tag that the parser swallowed, so the place was not found.
- One line break on each side of `</think>` was taken for a tag that might be withheld. Both of these ended sampled streams in an error.
- The first fix of those two, to take the last match, gave a **wrong answer** in 3 of 109 cuts. One event had two line breaks, `<tool_call>` and another, so the answer was joined
  within the call, which then came as text. The proof of a join cannot see that. A short tail is now the first match in its part, and a long one must have no markup between its matches.
- White space that ended the reasoning was **lost**, because the event that proved the join had no field to copy its name from.
- Joined just before a call, Qwen's parser had seen no words, and so dropped the line breaks between calls. The last word is now repeated.
- A vLLM that begins past `</think>` counts all its tokens as reasoning: 107 for 47.

It also showed two faults of vLLM's in unbroken answers. The count of reasoning leaves out parts of characters, unless events merge them: 36 to 41 of 47.
And beside a stop string, the Hermes and Qwen parsers let a varying part of `<tool_call>` through as text, so that case is compared only under the third parser.

The last runs, in float32. Greedy answers must be equal, and sampled ones equal but for the words that the model draws. The count of reasoning may differ by 12.

| Engine and parser | Streams | The same | Ended in an error |
|---|--:|--:|--:|
| vLLM 0.32, `hermes` with `qwen3` reasoning | 891 | 891 | 0 |
| The same with `qwen3_coder` | 990 | 988 | 2 |
| `pythonic` | 510 | 510 | 0 |
| vLLM 0.36, `hermes`, with the flag, at every fourth token | 236 | 236 | 0 |
| The same, `pythonic`, without the flag | 137 | 137 | 0 |

Those of 0.36 came before the last four fixes. Text was written again for under 1 token on average, or 5 beside stop strings, and answers with calls for 8 to 22.

An independent test (by a model) then led to these changes:

- A merged event does not show whether its text or its arguments came first, so no repeat matched the digest, as in the two errors above. Text after a call now has its own hash.
- `/detokenize` shows special tokens, which a stream leaves out. A completion's client that had asked for ids got such a token's **name as text**. Beside a stop string, one after repeating text
  made the count of withheld characters wrong, and text was **lost**. Neither place is joined now.
- Leaving a silent bridge counted for nothing, so a request that froze hosts could reach them all. It is now a setback.
- In a full fleet, a drain took flowing streams to engines with no free seat, for a pause of 9 s. A stream that has waited there for half a second now goes back.

With SIGTERM to a live vLLM under 24 streams, 13 moved and all 24 were right. The bridged fault check cut no stream while any engine lived. With all engines frozen it found waits of 17 s,
since the silence was first set aside as the answer's own time, and the move then had a whole deadline. That time is now taken back.
A later run ended 30 of 3,171 streams in errors. All were open while every engine, or every bridge, was frozen for 12 s, and ended at their deadline.

## The count of reasoning

A moved answer's count was first the tokens between the tags before the break, plus the new engine's count. vLLM's source shows why that differed from an unbroken answer's.

| Its parser | Counts | So a moved answer had |
|---|---|---|
| `deepseek_r1` and its kin | The ids between tags that the answer itself has | None after the break. Where the template opens the reasoning, it had some, and an unbroken one has none |
| `qwen3` and its kin | The tokens that give it text, which leaves out parts of characters | Too many before the break |

Asking for usage in every event would be exact, but costs vLLM a walk over the whole answer at each token. Counting for ourselves in every stream would change what unbroken answers say.
So the bridge counts both ways once a moved answer has ended. A count above zero shows the second kind. Otherwise, if the two differ, it has the engine write one token of the reasoning again, and sees whether that counts.
One call to `/detokenize` finds every token that ends within a character. None of this adds to the pause.
At first a failed recount failed the stream: an independent test (by a model) lost a whole answer to a 503 for that one token, even when the client wanted no usage.
Now only a client that wants usage causes a recount, and the first count stands if that fails or takes 5 s.

On live vLLM 0.32 with `deepseek_r1`, all of 100 moved answers then had the unbroken count. In 8 of them the reasoning had `<think>` as text: that parser passes the tag on if it shares an event with other text, and did so before the break in the one that we read.
With `qwen3` no two unbroken runs need agree, since a part of a character counts if its event is merged with the next: one answer gave 19 and 24.

We put all differences down to that, and the live check allowed 12. This hid two faults of ours, in 92 of 110 cuts. The parser begins in the reasoning, so it counts white space before `<think>`, and we did not.
And beside a stop string, text is withheld, so the parser meets each tag some tokens late. We were up to 16 off there.
It does not count the first tokens of a request, even of a continuation, and it counts some that follow `</think>`. The bridge now works that out over the whole answer, and uses none of the new engine's count.
So a moved answer has the count of an unbroken one with no events merged before the break. Marking merges in the trail was not built, as it would only choose another of the engine's own answers.
The check now allows nothing unless events were merged, and we ran it on a vLLM 0.32 whose merging was patched out. All 151 cuts then had the unbroken count. With twelve at once on a starved machine, recounts beside a long stop string had passed their 5 s, so the search now halves.

## Pauses

With scripted engines, whose first token takes no time:

| Fault | Longest gap, s |
|---|--:|
| The bridge drains | 0.07 |
| The engine dies | 0.10 |
| The bridge dies | 0.43 |
| The bridge freezes | 2.06 |
| The engine freezes | 2.12 |
| Only its scheduler does | 2.39 |

[bridge-tokens.md](bridge-tokens.md) has the cost.
