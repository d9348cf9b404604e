# A router's CPU, beside its peers'

    bench/run router [--quick] [--routers PATTERN] [--parts 16 1000 latency ...]

Each router has four cores, and workers that answer at once. Prompts are 36,200 tokens of real Rust
(119 KB as chat) in SmolLM2's tokeniser: a system prompt, one of 300 repositories with Zipf popularity,
and a new 200-token question. Sixteen connections send as fast as they are answered. CPU is the router
process's user and system time, with its event handling. Workers publish the blocks of each prompt to the
routers that take events. They never evict, and hold no real blocks.

Quillpath's workers answer with a hash of the keys and tokens that they were sent. After each run, 200 of
the timed answers are checked against a whole tokenisation with no memo. None was wrong. A peer's answers
need only be whole.

The benchmark needs Linux with user namespaces, `iproute2` and `openssl`. It installs its peers under
`target/peers`, and runs them in a network that has only loopback. `BENCH_TOKENIZER=DIR` picks another
tokeniser.

## At a fixed rate

    bench/run router --parts request_costs overload --against OLD_BINARY

CPU-µs a request, as the median (range) of three runs in turn on an idle 32-core AMD EPYC virtual machine, without link-time optimisation. The router had four threads.

| | Now | 92908b1b | Ratio | Target | Over TLS, and its ratio |
|---|--:|--:|--:|--:|--:|
| Seen chat of 70 to 170 KB, 800/s | 632 (631 to 679) | 578 (537 to 621) | **1.09** | 0.5 | 737, 0.93 |
| The same with 1 KB | 432 (425 to 450) | 417 (395 to 436) | 1.04 | | |
| Turn with 100 to 300 calls, as Messages, 150/s | 1,530 (1,448 to 1,685) | 5,734 (4,308 to 5,948) | **0.27** | 0.3 | 1,821, 0.35 |
| Refusal for a limit, 1,500/s | 154 (144 to 159) | 414 (370 to 468) | **0.37** | 0.28 | 267, 0.45 |
| The same with 1 KB | 125 (110 to 138) | 258 (247 to 258) | 0.48 | | |
| [Streamed chat](tokens.md), router and bridges, beside SMG | 4,045 (4,022 to 4,253) | SMG: 7,417 (7,035 to 7,522) | **0.55** | 0.5 | 4,493 |

Offered twice what it can do, one thread answers as many streamed chats as before, but only 75% as many one-token turns and 57% as many one-token chats. The target is 90%.
A quiet tenant beside it was never refused.

## Beside peers

The remaining figures are of commit 674b11b or earlier, on 12 cores of a 32-core AMD EPYC virtual machine whose other
cores had other work. The tables have medians of three runs of 2 to 4 s, and single runs for streams and for
many repositories. They vary by about 10% between runs, and streams by 20%. A router that is far from saturation
costs more a request.

CPU-ms a request. The last two columns are µs a token, for 2,000 streams of 200 tokens at 50 a second,
and resident memory after the router's first test.

| 16 workers | Own message | Same message | Ids | New chat | New ids | Stream | MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Quillpath | 0.14 | 0.14 | 0.13 | 1.11 | 0.60 | 7.4 | 312 |
| with `--token-batch-ms 0` | | | | | | 10.8 | |
| with `--memo-mib 0` | 0.83 | 0.81 | 0.47 | | | | 98 |
| nginx 1.22, round robin | 0.06 | 0.07 | 0.08 | 0.06 | 0.09 | 12.6 | 56 |
| sglang-router 0.3.2, `cache_aware` | 0.47 | 0.53 | | 0.48 | | 21.1 | 264 |
| SMG 1.13.0, `cache_aware` | 0.66 | 0.70 | | 0.71 | | 22.5 | 265 |
| vllm-router 0.1.17, `cache_aware`, no retries (one run) | 4.5 | 4.7 | | 4.7 | | 24.7 | 134 |
| vllm-router, `kv_aware` (events) | | | 4.4 | | 7.2 | | 505 |
| Dynamo 1.6.1, `fastokens` (events) | 16 | 11 | 1.84 | 15 | 2.3 | | 299 |
| with its cache primed | 1.52 | 13 | | 17 | | | 1,901 |

| 1,000 workers | Own message | Same message | Ids | New chat | New ids | Stream | MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Quillpath | 0.15 | 0.15 | 0.13 | 1.08 | 0.56 | 10.7 | 298 |
| with `--token-batch-ms 0` | | | | | | 18.1 | |
| with `--memo-mib 0` | 0.90 | 0.83 | 0.47 | | | | 98 |
| nginx | 0.07 | 0.07 | 0.10 | 0.07 | 0.10 | 10.8 | 65 |
| sglang-router | 0.60 | 0.59 | | 0.90 | | 19.1 | 384 |
| SMG | 0.77 | 0.80 | | 0.85 | | 21.1 | 222 |
| vllm-router, `kv_aware` | | | 28 | | 32 | | 554 |
| Dynamo | 14 | 13 | 2.08 | 17 | 2.8 | | 477 |
| with its cache primed | 1.98 | 12 | | 12 | | | 2,217 |

- Not run: vllm-router's `cache_aware` at 1,000 workers, and SMG over gRPC, its only event-fed mode.
- Cache-aware peers match text and do not tokenise, so on a new prompt they cost about half of what
  Quillpath does.
- Dynamo's cost depends on the tokeniser. It is several times lower with the embedded vocabulary.

## Many repositories

After 150,000 requests from a cold start, which is a minute of a sixteenth of 40,000 a second, the router
gets 2,500 a second over 50,000 repositories, with a memo of 1,900 MiB, which was then the default. It took 0.31 CPU-ms a request, in a
process of 1.8 GB. The workers see only this router's traffic, so whatever is new to the memo is also sent
whole and indexed.

Started empty into 5,000 of those requests a second, a router refused none in its first 10 s, and its p99
was 62 ms.

## Latency

The `latency` part times whole round trips at half the rate that saturates the router, with 1,000 workers. These figures are for
threads that the kernel places freely, which is the default. On four cores
of the slower machine, otherwise idle, the p99 is 2.9 to 8.3 ms over nine runs, against 0.9 to 2.9 ms with no router.
**The target of 1 ms added is missed there.** On eight cores of the faster machine it is 0.6 to 0.7 ms.

## Other inputs

| Quillpath, 16 workers | CPU-ms a request |
|---|--:|
| Chat of 100 tokens | 0.08 |
| Chat of 36,200 tokens, seen, over TLS | 0.17 |
| Chat of 20 tools and 300 messages (120 KB), seen | 0.36 |
| Chat of 261,000 tokens, seen | 0.47 |
| Chat of 261,000 tokens, new | 6.5 |
| `/tokenize` of 36,200 tokens, which has no memo | 0.83 |

[The client API's
benchmark](../../docs/benchmarks/api.md) has more shapes. Its costs differ because it uses real workers, on a busier machine.

## Notes on the figures at a fixed rate

They were recorded in eb38b33b, before 0.2.0.

Offered twice what it can do, one thread answers as many streamed chats as at its capacity, but only 75% as many one-token turns and 57% as many one-token chats. The target is 90%.
A quiet tenant beside it was never refused.
