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
any template, and field order and escapes cannot matter. The price is real: token ids, which skip both
steps, cost 0.24 where chat costs 0.37. We did not build the raw variant, since it could only be right for
templates that we had inspected. It is the largest saving left.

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
to 6% of a smaller total. End to end the gain was lost in the noise; see the next table.

Entries hold keys and not tokens: 1 byte a token against 5, so 50,000 repositories fit in 2 GB. When a
worker needs more than the tail, the router tokenises again from the nearest entry's cut.

Eviction is `quick_cache`'s S3-FIFO, so that tails seen once leave first. Its test failed when pages grew:
in a small memo each shard's probation queue was smaller than one page, and protected nothing. Shards are
now at least 4 MiB.

## Parsing was the next largest cost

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

What is left of a hit: the kernel 29%, unescaping 11%, copies 9% (six are the template's `+`), hashing 8%,
tokenising the tail about 9%. Nothing else is over 3%.

## Cold prompts beside hits

Long bodies are read in one line of threads and new text is tokenised in another, so a long hit never
waits behind a cold prompt. A profile then showed I/O threads spending about 2 ms on each cold
262,144-token prompt, writing its tokens as varints. They are now sent as they lie in memory.

We guessed that the remaining p99 came from I/O threads waking on a core that a tokeniser held, and made
it yield after each page (9bbd8c7). On a machine that ran nothing else, p99 beside cold prompts was 13.8 ms
with the yield and 6.3 without, and 11.6 and 3.5 with no cold prompts at all. So the noise is larger than
the effect, and cold prompts are not the main cause. The yield is gone. The cause is not known. With no
router at all the same client's p99 was 1.1 ms there. Suspects are the threads for streams and the index,
which share the four cores, and faults on huge pages.

## Measuring peers: two mistakes of ours

Dynamo's cache first seemed useless (14 ms). It remembers a chat only up to its last turn, so it has to be
primed with each repository and no question, with `DYN_TOKENIZER_CACHE_EXTEND` on; then it costs about 3. And vllm-router dropped all of our
events, with a warning, for want of one field, and routed on an empty index. Its hit counter showed it.
