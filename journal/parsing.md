# Parsing and rendering every chat cheaply

The memo matches rendered text (memo.md), so these two steps are paid on every hit. Figures are router
CPU-ms a request on a shared machine, on which one binary read from 0.19 to 0.32 within ten minutes. Compare
only within a table.

The first sections describe 674b11b. The last says which of its fast paths remain.

## Lifting texts out

Our first trials gave 30 to 47 µs for parsing. On our corpus, with an escape every 25 bytes or so,
serde_json was 18% of the router. Parsing 116 KB, best of 15:

| serde_json | sonic-rs, default build | simd-json | Ours (`texts.rs`) |
|--:|--:|--:|--:|
| 192 µs | 276 | 78 | 43 |

(The first two suffered most from the machine's load.) We expected a library to do. simd-json nearly does,
but builds a tape of the whole body first, whose size a client chooses. Ours only lifts long texts out
and leaves the rest to serde_json, and gives up on anything odd, so errors come from one parser.

| Three interleaved runs, median | Question in the same message | 20 tools, 300 messages |
|---|--:|--:|
| 8 KiB pages, serde_json (0f1b45d) | 0.64 | 1.59 |
| Texts lifted out (ef337f1) | 0.50 | 1.53 |
| Two page sizes (9b10303) | 0.52 | 1.57 |
| mimalloc | 0.44 | 1.14 |

That left of a hit: the kernel 29%, unescaping 11%, copies 9% (six are the template's `+`), hashing 8%,
tokenising the tail about 9%. Nothing else is over 3%.

## The second round

| Three interleaved runs, median | Own message | Same message | 20 tools, 300 messages |
|---|--:|--:|--:|
| 18e1c7e | 0.220 | 0.204 | 0.79 |
| The three changes below | 0.174 | 0.159 | 0.48 |

**Unescaping with no branch.** Our loop still turned once for each escape, and mispredicted its exit in most
windows. Now a window's escapes are found by one subtraction, translated by selects, and squeezed out by one
`compress`. Its share fell from 10.5% to 5% of a smaller total. `fearless_simd` picks the instructions at run
time, so there is no unsafe code. Only AVX-512 was timed, and the test also runs the baseline level.

**Sums in templates.** `'a' + content + 'b'` copies the content twice for each `+`, and the result twice more.
Printing the terms one by one needs no knowledge of the template: with a literal among them, the sum is
either their concatenation or an error. We rewrite the source at minijinja's own tokens, and leave alone
anything that is not plainly such a sum. All 118 templates of tokenising.md still agree with `transformers`.

**Allocations.** A quarter of the agent chat's samples were in mimalloc, following free lists that another
core had written: the chat was parsed on one thread, rendered on a second and dropped on the first. Short
strings now lie in place, and a body is parsed, rendered and dropped on one thread.

## Inputs that we had not tuned to

| Embedded vocabulary, all seen before | KB | Before | After (436a2c6) |
|---|--:|--:|--:|
| One long message | 134 | 0.16 | |
| 200 tool calls and their results | 182 | 1.76 | 1.21 |
| 100 tools of 8 parameters | 142 | 1.40 | 0.88 |
| 12,000 Chinese characters | 75 | 0.61 | 0.22 |

A tool call went through two hash tables for each of its three objects. Small objects are now lists. Tool
calls remain the dearest input for their size, with a flat profile: 800 of them cost 3.6 times what 200 do.

## Which bodies leave the I/O thread

A change of thread costs more than we thought: 0.67 against 0.44 for 401 messages, as the other thread's
caches and heap are cold. So we raised the limit, and estimated a body's weight by counting `":`. That was
wrong. A review found bodies that it called light and that held a thread for 38 ms: a list of 370,000
numbers, or JSON with a space before each colon. The weight is now what is left once texts and ids are lifted
out, which the first pass measures anyway (ec89932).

## Link-time optimisation

| Two interleaved runs | Clean build, 8 cores | Same message | 300 messages | 200 tool calls | New chat |
|---|--:|--:|--:|--:|--:|
| None | 1 min 27 | 0.174, 0.159 | 0.45, 0.43 | 1.55, 1.31 | 1.14, 1.18 |
| Thin | 1 min 21 | 0.155, 0.154 | 0.43, 0.45 | 1.27, 1.34 | 1.10, 1.18 |
| Fat, one code unit | 2 min 38 | 0.136, 0.160 | 0.36, 0.42 | 1.24, 1.19 | 1.05, 1.15 |

## Ids, and a third look at tool calls

With chat met, the narrowest lead was a new prompt of ids, 40% of which was serde_json's loop over digits.
Taking an id's digits as one word was not enough, because each id's start waited for the one before it.

| 36,000 ids, best of 300 | µs |
|---|--:|
| Read a word at a time, each finding its own end | 212 |
| Read with the commas of 64 bytes found first | 103 |
| Write a word at a time, appending to the vector | 128 |
| The same, into a slice | 124 |

The second and third are in `digits.rs`. Whatever is not spelt plainly still goes to serde_json. A new prompt of
ids fell from 0.94 to 0.60 CPU-ms, and `/tokenize` from 0.95 to 0.83. `/tokenize` would gain a tenth more from
`texts.rs`, and we had made that change before we saw that the tests use it as the plain path to compare with.

Tool calls gained 5 to 10%, from not asking `tojson` for options that were not given, and from copying a
record without its iterator. A build with no link-time optimisation had promised a quarter. The profile is
flat, and nothing in it is over 9%. They stay six times as dear as text.

We also sent fifteen shapes that we had not tuned to, each at one and eight times a size: thousands of content
parts, tiny messages, tools or keys of one object, base64, minified code, one letter, spaces, Russian, emoji,
developer messages, ignored fields, reasoning and 64 long stop strings. The larger cost 5.0 to 8.3 times the
smaller. Text with no cuts is the slow case, as documented: Russian with no punctuation costs 3.5 times what it
does with a comma every ten words.

## Which fast paths a library can replace

The rule was to use a library wherever that costs a router under 10%. We also needed one parser for four formats,
with a count of its values (request-cost.md). Bodies are now parsed by jiter into the values that templates take.

| One body parsed 400 times, best time in µs | serde_json | simd-json | sonic-rs | jiter | Ours, with serde_json |
|---|--:|--:|--:|--:|--:|
| One message of 115 KB | 51 | 44 | 38 | 32 | 17 |
| 100 tool calls and their results, 150 KB | 155 | 118 | 117 | 103 | 170 |

On that evidence jiter cost 15 µs of a 150 µs request, and won on agents' chats, so 2c3a25b removed our reader of
strings. **That was wrong.** The likely reason is that a branch predictor learns where one body's escapes are.
A saturated router, sent 30 different repositories, showed the real cost.

| Router CPU-ms, SmolLM2's template, median of 4 to 8 runs, busy machine | Before | 2c3a25b | Before, timed again | Now |
|---|--:|--:|--:|--:|
| A seen chat of 36,000 tokens | 0.135 | 0.19 | 0.19 | 0.17 |
| 20 tools and 300 short messages | 0.38 | 0.51 | 0.47 | 0.53 |
| Seen token ids | | | 0.13 | 0.10 |

The last column includes the faster hash of memo.md. At 300 requests a second the seen chat costs 4 to 8% more than
before (0.62 against 0.57 and 0.60). An agent's chat with Qwen3-Coder's template costs the same (2.3 against 2.4).

| Fast path | Decision |
|---|---|
| Reading strings 64 bytes at a time | Kept, inside the one parser. Lifting texts out and putting them back is gone |
| Rewriting sums in templates, with minijinja's unstable lexer | Removed. It saved about 8 µs (6%) on one long message, and nothing for templates with no such sums. On 300 short messages and a template that is all sums it saved about 15%, which we gave up to be rid of the interface |
| Our writer for `tojson` | Replaced by jiter's, which has Python's separators and a buffer that can refuse to grow |
| Leaving token ids as JSON, and reading them by the word | Kept. They save over a third of a request, as measured above |

## Writing a chat for an engine

A Messages or Responses request is sent to the engine as a chat, which means writing its text as JSON again. With
jiter's writer that took this crate's work on a seen prompt from 48 to 92 µs, and on an agent's chat from 380 to 530.
The parser now notes where each long string lay in the body, and the writer copies those bytes. The figures became
54 to 60, and 445 to 500. Most of what remains is the JSON of each call's arguments.

| Router CPU over a chat's, Qwen3-Coder's template, busy machine | Messages | Responses |
|---|--:|--:|
| Stand-ins, one long message | 1.03 | 1.03 |
| Stand-ins, 20 tools and 100 calls | 1.03 | 1.04 |
| Through a bridge, one long message | 1.10 | 1.10 |
| Through a bridge, 20 tools and 100 calls | 1.11 | 1.11 |

Each answer was one unstreamed token.
