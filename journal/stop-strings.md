# Stop strings beside vLLM's parsers

## The problem

A trial on live vLLM 0.32 had shown that a stop string which never matched damaged streams with calls. It was repeated through a bridge with `bench/live/wholes.py`, which compares each answer with the
engine's own whole response. The model was `parrot.py`'s. Of 56 streamed chats with stop strings, 13 differed with `hermes` and 8 with `qwen3_coder`: lost text, leaked `<tool_call>` tags, or `{"days": 3}}` as arguments.

The cause is in vLLM's detokeniser. It withholds as many characters as the longest stop string has, less one, but passes each token's id on at once. Parsers then meet a tag's id before the text that precedes it.

## Options

| Option | Result |
|---|---|
| Keep the stop strings from the engine, and search the parsed text and reasoning, as for llama.cpp. This was the plan | Tried on recorded live streams, with 13 stop strings and three answers for each of two parsers. Only 46 of 78 equalled the engine's own, and **24 had calls that the model made after the stop**. Parsers drop tags and the text between calls, so the search never sees them. One of several answers could not be stopped either |
| The same, but search the text of the ids | Not built. It needs a detokeniser in the bridge, or a call to the engine for each token |
| **Set `include_stop_str_in_output`, and take the stop out in the bridge** | Chosen. Nothing lags, and the engine still finds the stop in the raw text, counts the tokens, and honours `min_tokens` and `n` |

That field also leaves the end token in, and `hermes` then ended every text with `<|im_end|>`. So the bridge asks for ids and has the last one spelt, only if the last event has any text.

The bridge holds back whole events, and not characters. Each event then still has the ids of its own text, so a moved stream needs no allowance for withheld text. That deleted the recount of reasoning behind stop strings.

| Streamed chats with stop strings that equal the engine's whole response | Before | After |
|---|--:|--:|
| `hermes` | 43 of 56 | 52 |
| `qwen3_coder` | 48 | 56 |
| `pythonic` | 42 of 42 | 42 |
| Two answers at once, both parsers, half with stops | 12 of 16 | 16 |

In the four that remain the stop falls within a call. A whole response then gives the raw text, while a stream has already sent the call's start.

Live streams with stop strings were then cut after every second token and moved, with both parsers, with and without calls. All 274 equalled the unbroken ones.

An independent test (by a model) then found that the engine also searches the end token's text, once that is left in. The stop `end` gave `Hello there.<|im_`, and the common stop `<|im_end|>` was reported as met.
So the last token of an answer that ends at a stop string is spelt too. If it is the end token, its text goes, and the reason becomes a plain end.

## Limits

- A stop string of JSON's own punctuation [stays in the arguments](bugs/stop_string_stays_in_arguments.md) of the call that it cuts.
- With no id or no spelling, only an end token like `<|end|>` is recognised.
- SGLang and llama.cpp withhold only a real opening of a stop string, or parse text alone. They are left as they were, and 56 of 56 agreed on live llama.cpp.

## A wrong guess

This was expected to end [whole_call_before_stop_looks_cut](bugs/whole_call_before_stop_looks_cut.md) too. It does not, and that page says why.
