# Not tokenising the same prefix again

Without a memo a 36,000-token chat costs a router 2.2 CPU-ms, of which moving the bytes (nginx) is 0.15.
The rest was tokenising and chaining keys for text that it had seen a moment before.

Figures are router CPU-ms a request from `bench/run router`, on a machine shared with heavy work (load
average 30 to 90). The same binary read from 0.29 to 0.44 within ten minutes, so compare within a row.

## What to match on: the raw body, or the rendered text

The plan was to hash the raw JSON, and so skip parsing. That is exact for token ids, and we do it there.
For chat it needs a proof that a template's output for the first messages does not depend on the later
ones, and real templates refute that. Qwen3 drops an earlier turn's reasoning once a later user message
exists, several move the system prompt or the tools to the last user turn, and many trim a message or
search it for `</think>`. Tools may also come after the messages in the JSON.

So every request is parsed and rendered, and the memo matches on the rendered text. It is then exact for
any template, and field order and escapes cannot matter. At first the price was high: token ids, which
skip both steps, cost 0.24 where chat cost 0.37. We took that for the largest saving left, and went back
to look for an exact way to skip them.

| Design | Why not |
|---|---|
| Render with stubs for long texts, and hash their raw JSON | Exact only if the template never looks inside a text. Of the templates we read, only SmolLM2's does not: Llama 3 trims, and Qwen3 asks `startswith` and `in` |
| Give the template opaque values, and fall back when it looks | minijinja answers `is string`, `==` and truth itself, so a look cannot be seen without a fork |
| Remember each turn of the loop over messages | Needs a proof for each template of what a turn reads. Qwen3's reads its neighbours, and an index found by an earlier loop |
| Remember parsed messages | Holds the text, at 30 times the memory |

None was built, because the profile showed that the cost was not in the steps but in how we took them
(parsing.md). With that fixed, unescaping and all copying are about a tenth of a hit, which bounds what
raw matching could still save on a chat of a few messages. On one of hundreds it could save over half.

## Where to cut

Peers cut only after special tokens, so a question in the same message as the repository loses
everything: Dynamo with a primed cache costs six times as much in that case than with a separate message.

Options for cutting inside a message:

| | |
|---|---|
| Tokenise with an overlap, and accept if the tokens agree | Evidence and not proof, and the library gives no offsets |
| Cut at any line end | Wrong: `);\n\n` is one word for Llama 3, and a run of whitespace depends on what ends it |
| Cut between a visible ASCII character and a space, or a letter or digit and a line break, for a list of known pipelines | Chosen. `cuts.rs` has the argument, stage by stage. Unknown pipelines get no cuts |

To see that the property test can fail, we broke the code in five ways: allow a cut between punctuation
and a line break; allow one between two spaces; ignore added tokens that swallow whitespace; ignore those
that contain a space; leave the namespace out of the hash. Tests caught each on the first run.

Chinese has no spaces, so 12,000 characters of it were tokenised whole on every request, at 0.61 ms. A cut
after a line break fails for GPT-2's pattern when there are two. One before a full-width stop or comma is
safe in every listed pattern. With it, and a table for `\u` digits, the same chat costs 0.22 (436a2c6).

SentencePiece vocabularies have no cuts yet. One could be proved from the vocabulary (no token has a
letter before `▁`), but no such BPE tokeniser could be downloaded to test it.

## Pages of fixed size

Cutting first and hashing the pieces would put a search for cuts on every hit, and give BLAKE3 odd
lengths. Instead the text is hashed in fixed pages, and an entry records the last cut inside its page.
A hit never looks for a cut, and a page lost from the middle is rebuilt alone.

| Page, KiB | 1 | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| µs to hash 112 KiB as a chain, at best | 190 | 104 | 53 | 34 | 20 | 18 |
| µs to tokenise and key half a page again, at 9 ns a byte | 5 | 9 | 18 | 37 | 74 | 147 |

The first version used 8 KiB (8ea7193), the best single size. Now pages are 16 KiB, with 2 KiB pages
inside the first new one and after the last (9b10303). Tokenising fell from 9% of the router's samples
to 6% of a smaller total. End to end the gain was lost in the noise; see parsing.md. A third size of 512
bytes (046002c) took a hit from 0.159 to 0.145 in two of three interleaved runs, and was slower in the third.
Each visit narrows the place where prompts part by one size, and the extra entries are seen once, so they
leave first.

Entries hold keys and not tokens: 1 byte a token against 5, so 50,000 repositories fit in 2 GB. When a
worker needs more than the tail, the router tokenises again from the nearest entry's cut.

Eviction is `quick_cache`'s S3-FIFO, so that tails seen once leave first. Its test failed when pages grew:
in a small memo each shard's probation queue was smaller than one page, and protected nothing. Shards are
now at least 4 MiB.

## Routers far below saturation

A seen chat costs 0.13 CPU-ms at saturation, but 0.5 to 0.7 at 300 to 800 requests a second on a busy machine. We
expected page faults, and found under one a request. A profile of steady editor traffic at 800 a second showed this.

| Share of the router's samples | Chat | Token ids |
|---|--:|--:|
| The kernel, most of it waking and switching threads | 39% | 46% |
| Reading strings (by jiter, at the time) | 8% | |
| Copies | 4% | 3% |
| Hashing pages with BLAKE3 | 4% | 7% |
| Allocating | 5% | 6% |
| Tokenising or reading new text, and its keys | 6% | 3% |
| Looking pages up | 2% | 3% |

So this crate is about a quarter of such a request, and no part of it is large. The cost is in waking threads, and in
running everything on cold caches (router-cpu.md). The hash was the part that could still be cut.

| µs to hash 112 KiB in pages of | 16 KiB | 2 KiB | 512 bytes |
|---|--:|--:|--:|
| BLAKE3 | 13.5 | 80 | 150 |
| POLYVAL, from RustCrypto | 18 | 19 | 21 |
| GMAC, from aws-lc (chosen) | 4.4 | 8.4 | 19 |

A page's name never leaves the process, so it need not resist someone who knows the key. `naming.rs` has the argument.
Seen token ids fell from 0.13 to 0.10 CPU-ms at saturation. The price is that no router can ever use another's memo.

## How large the memo should be

One router served steady chats for 16 workers, whose share of 1,900 MiB at 2,400 workers is 13 MiB. The four runs
were side by side on a busy machine.

| Memo, as at 2,400 workers | 450 MiB | 900 | 1,950 | 3,900 |
|---|--:|--:|--:|--:|
| Router CPU-ms a request | 0.86 | 0.75 | 0.63 | 0.61 |

The default is at the knee, so we kept it. Keys are 1 byte a token of the 1.2 that the memo takes. Keeping only the half
of each key that routing uses would save 40%, but a worker that fetches blocks is sent their whole keys, and every such
request would have to be tokenised again. That was not built.

## A router with an empty memo

A router restarted into 5,000 requests a second refused some for about 5 s. We expected to need a warm-up
from its peers, or a gradual readiness. The fault was simpler: a request looked up its pages before it
waited for a thread, and afterwards tokenised all that had been missing then, although the requests ahead
of it had since done the system prompt and often the repository. So a backlog fed itself. It also had only
half of the cores, and held three copies of each waiting prompt.

Now a page is looked up again just before it is tokenised, new text may use every core (latency.md), and
the body is dropped before the wait. On four cores, over 8 s from a cold start, in two alternated runs:

| | p50, ms | p99, ms | Refused | Memory, GB |
|---|--:|--:|--:|--:|
| 18e1c7e | 2.4, 474 | 2,284, 3,803 | 0, 1,497 | 2.9, 3.5 |
| c5ff5ea | 1.6, 1.6 | 70, 59 | 0, 0 | 1.2, 1.3 |

One earlier run of the new code, at a load average of 59, still refused 1,494: the first second needs more
than four cores, and nothing hides that. A memo copied from peers would, but it would make one router's
fault another's wrong keys, and needs the tokeniser's identity on the wire.

## Measuring peers: two mistakes of ours

Dynamo's cache first seemed useless (14 ms). It remembers a chat only up to its last turn, so it has to be
primed with each repository and no question, with `DYN_TOKENIZER_CACHE_EXTEND` on; then it costs about 3. And vllm-router dropped all of our
events, with a warning, for want of one field, and routed on an empty index. Its hit counter showed it.

## How much of the gain was the machine

The figures published with 0.1.0 came from an overloaded machine: 0.35 ms for a seen chat, and 0.55 for 50,000
repositories. With cores of its own, today's router reads 0.15 and 0.31, which looks like a gain of two times.
It is not. Timed in turn on one slower machine, the seen chat went from 0.32 to 0.29, with ranges that overlap,
and the 50,000 repositories did not move (0.57, 0.58). The clear gains there are the latency tail, new ids and
chats of many messages.

In a profile of the 50,000 repositories, tokenising was a quarter of user time, BLAKE3 9%, the blocks' SHA-256
7% and the memo's look-ups 6%. Both CPU targets are therefore met or missed by the choice of machine.

## The rules in detail

A router remembers which block keys the openings of earlier prompts came to, so it tokenises only what
is new and about 250 bytes before that. This works inside a long message, and for completions' text and
token ids. It never changes a result. Each tenant, salt and model has entries of its own.

`--memo-mib` sets its size: by default an eighth of the memory, up to 1,600 MiB. Four fifths of that hold keys, at 1.2 bytes a token, or about 35,000 repositories of 30,000 tokens.
Openings that were seen once go first. `quillpath_memo_bytes` shows its use.

| Remembered | Tokenised whole |
|---|---|
| BPE with the word patterns of GPT-2, SmolLM2, Llama 3, Qwen, gpt-oss, Mistral's Tekken, Kimi or DeepSeek, and no normaliser but NFC | Any other pattern or normaliser, a prefix space, or an added token that must be a whole word. That includes SentencePiece vocabularies, such as those of Llama 2, Gemma and T5 |

Text is remembered up to a break: a space after a visible ASCII character, a line break after an ASCII
letter or digit, or `。`, `，` or `、` after an ideograph or hiragana. A long stretch with none, such as
base64, is remembered only once a break follows it.

The other fifth holds the text of agents' recent histories, so that a turn which only adds calls and results is read from near its end. That needs a template in which
a step cannot affect distant ones, such as Qwen3's or GLM 4's. Other chats are read whole, at about 4 µs a call.
