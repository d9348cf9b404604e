# Rendering chats as the engine does

A block key is a hash of tokens. If the router's tokens differ from an engine's in one place, every
later key is wrong, and routing silently becomes random. So the template runs in minijinja with the
environment that Hugging Face gives it, and messages are reshaped as vLLM's renderer reshapes them.

## What a wide comparison found

SmolLM2's template and the embedded one passed at once, which proved little: they only join strings.
Hugging Face's `trl` package ships the templates of many current models. We ran 118 of them against
`transformers`, with five chats each: tools, a tool call, content parts, a thinking switch and no
generation prompt. Nine templates differed, for two reasons.

| Difference | Templates | Fix |
|---|---|---|
| `none is iterable` is true in minijinja. Templates ask it of absent tools, and then take their length | Qwen3-Coder, Nemotron 3 | Our own `iterable` test. Every request without tools had been refused |
| Python prints `1e-05`, and minijinja does not pad the exponent | The same, and SmolLM3 | Printing goes through the writer that `tojson` already needed |

All 118 now agree. CI keeps nine of them, on four tokenisers, to stay near a minute.

Not covered: vLLM itself was read, not run, so the test's reshaping of messages is our reading of it
on both sides. Whether a template wants parts or text is decided by a pattern in its source, where vLLM
walks the syntax tree and also follows macro arguments. Qwen's and Llama's real vocabularies could not
be downloaded here, so their word patterns are tested on the embedded vocabulary.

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
SmolLM2 the spaces come to 250,000 tokens, which is a legal prompt, and still take about 6 s of a
tokenising thread. Half a million one-letter messages take about 1 s to refuse.
