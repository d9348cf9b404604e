# Counts without the model's tokeniser

**The problem.** A router without `--tokenizer` keys prompts with an embedded vocabulary of 8,000 tokens. Independent tests (by models) found its counts reaching clients and bills: `count_tokens` said 2,507 for a live
vLLM's 3,529, and a broken stream of hexadecimal text was charged up to 4.8 times its tokens. Reading the code showed two more. A cancelled request's prompt was charged in that vocabulary. And where an engine gives no hits, the
predicted ones were taken from its true length unconverted, so a prompt that was wholly cached could be charged 29% of itself.

## Prompts

`/tokenize` and `count_tokens` go to an engine as an ordinary relayed job with a prompt of one token, which the bridge answers before any turn. That reuses routing, retries, the wording for each kind of engine and the check of its template.

| Engine | How |
|---|---|
| vLLM | `/tokenize`. It ignores `reasoning_effort` in 0.32, so the bridge passes that to the template. It does not use Harmony's library as chats do, so gpt-oss needs `/v1/chat/completions/render`, or is refused |
| SGLang | `/tokenize`, which renders as a chat does unless `add_generation_prompt` is given |
| llama.cpp | `/apply-template`, then `/tokenize` |

A completion of one token would be exact everywhere, but computes the prompt, and agents count often.

A metered request that ends without usage asks the same question afterwards, and its work is converted in proportion. Counting every request beforehand would double the engines' tokenising for the few that need it.

## Streams

| Option | Verdict |
|---|---|
| The fewest tokens that any vocabulary needs for the text | What we had. It assumed that no token spans letters and digits, which is a guess about the model |
| One token for each event | Never too much, but an engine's stream interval then [lets cancelled streams dodge limits](bugs/stream_interval_dodges_limit.md). Kept for engines that give nothing better |
| Have the engine tokenise the text afterwards | The engine may be what broke, hidden reasoning is missed, and a model need not write the canonical tokens |
| **`continuous_usage_stats`** | Chosen. It is the engine's own count, and is at the router before the event that it covers |

The bridge asks for those only if the request is metered and the router lacks the vocabulary. It finds them without parsing the event, and tells the router only when an event is not exactly one token. The router no longer parses such
streams' events to count them. The cost was not measured.

**Left.** The header of sources and a Messages stream's first usage go out before the engine has counted. Images are not counted: SGLang's `/tokenize` was not shown to expand them, and there was no live engine to check vLLM's.

**Tests.** `tests/api/test_counts.py`.

**Live.** With no tokeniser at the router, vLLM 0.32.0 and llama.cpp with SmolLM2 each gave 438 for `count_tokens` and 421 for `/tokenize`, as their answers' usage did. A stream that was cancelled after ten events was logged with 10 tokens. SGLang was not run.

An independent test (by a model) compared counts with answers' usage on live vLLM 0.32, and found two differences. Its `/tokenize` ignores `reasoning_content`, so a step with reasoning counted 244 tokens for 375.
And the bridge did not repeat schemas for a count, so a tool on Gemma 4's template gave 109 for 157. A count now sends both names, and is fitted as an answer's chat is.

## Counts and second asks

A count was outside limits and the log, and its job claimed an engine that serves one tenant, although it leaves nothing in the cache. It is now a request with no tokens, and skips that claim, as `/detokenize` does.

A request that asked a second engine paid for both prompts, since all that an engine was sent counts as computed. The first had usually computed nothing, and asking was the router's choice.
Of engines' jobs that overlap, only the one that answers is now paid, or the largest if none does. Jobs in sequence, as after a death, still add up.

## The rules in detail

| What is counted | How the engine is asked | If it cannot tell |
|---|---|---|
| `/tokenize` and `count_tokens` | By its own `/tokenize`, which takes no seat | 400 |
| A notice's `prompt_tokens` | The same | `null` |
| A stream that is cancelled or breaks | vLLM and SGLang give running counts, which the client does not see | One token for each event |
| The prompt of a request that ends with no count | By its `/tokenize`, for up to a second | An eighth of the router's estimate |

An engine is given one count at a time, and tenants take turns.
