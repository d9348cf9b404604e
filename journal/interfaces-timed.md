# Every interface, timed at three sizes

**The problem.** The benchmarks use the shapes of input that the code was tuned on. Does any cost grow faster than its input on other shapes?

**The result.** An independent test (by a model) found two. Pruning tenants took time by their square, and so did rendering long chats with three of seven real templates. Pruning and one template are fixed. The other two templates are still slow.

**Method.** Figures are CPU milliseconds of 41f27eb5, built with `--profile quick`, read from each process's CPU clock. Most are medians of three. Everything ran on two cores of a 32-core virtual machine whose load average was 90 to 170, and each request had a new connection. So compare the sizes with each other, and not with the benchmarks. Prompts were fresh pieces of Python's standard library. No other router was timed.

## Pruning many tenants

`tenant prune --yes` took a store 6 ms for 100 of 200 tenants, and 156 ms for 1,000 of 2,000. For 10,000 of 20,000 it exited with 1, because the store had not confirmed within 5 s.

`perf` put over four fifths of the time in asking whether an owner was gone. Each step of a purge searched the owners from the start, and erased only the first that it found. A step now collects as many owners as it may remove runs, which is 1,024. The floor is one look-up for each owner and one removal for each run, and this case now takes about eleven searches in place of 10,000.

| Three runs each, in turn | The store's CPU, ms | Until it has finished, s |
|---|--:|--:|
| Before | 15,300 to 16,900 | 19 to 24 |
| After | 167 to 198 | 0.6 to 1.1 |

A cursor would need only one search, but must start again whenever the ledger changes. It was not built, since what is left is small.

## Templates that visit every message for each message

These are the router and the bridge together, for 40 / 400 / 4,000 messages:

| Template | Alternating, as a chat | Calls and results, as a chat | The same, as Messages |
|---|--:|--:|--:|
| Qwen3.6 | 5.1 / 10 / 64 | 4.0 / 13 / 102 | 4.9 / 19 / 144 |
| GLM 5 | 4.0 / 9.9 / 63 | 4.0 / 11 / 85 | 3.6 / 12 / 112 |
| DeepSeek V3 | 4.6 / 8.6 / 51 | 2.2 / 5.5 / 41 | 5.0 / 12 / 113 |
| Llama 3.1 | 3.2 / 6.6 / 48 | 3.5 / 12 / 69 | 4.1 / 14 / 113 |
| gpt-oss | 3.1 / 6.6 / 44 | 3.8 / 42 / 1,383 | 4.2 / 59 / 1,394 |
| Gemma 4 | 3.8 / 45 / 872 | 4.3 / 50 / 1,198 | 6.4 / 89 / 1,018 |
| Mistral Medium 3.5 | 7.4 / 20 / 663 | 3.6 / 21 / 680 | 5.9 / 36 / 1,536 |

A template is stopped after about a second, which hides part of the growth. Qwen3.6's stayed linear up to 30,000 messages. My first guess was that converting Messages and Responses would be the quadratic part, but the loops are in the templates.

Plain Jinja has no `break`, so Gemma 4's finds a message's neighbour by visiting all the others, with `if not search.found` around the loop's body. A turn that does nothing cannot change that flag, so `prompt/src/loops.rs` adds the `break` when it loads the template. With the latest of Gemma 4's templates, for 40 / 400 / 1,200 / 4,000 messages:

| Median of three runs, in turn | Before | After |
|---|--:|--:|
| Alternating, as a chat | 5.3 / 52 / 358 / 1,004 | 7.0 / 21 / 55 / 103 |
| Calls and results, as a chat | 5.7 / 66 / 302 / 968 | 4.8 / 21 / 57 / 156 |
| The same, as Messages | 6.3 / 96 / 625 / 1,116 | 6.9 / 35 / 81 / 251 |

Both builds gave the same tokens or errors for 40 random chats on each of the 150 templates in `trl` 1.21.1 that use a namespace.

Three cases remain. gpt-oss's template searches all later messages for a final answer at each call, and there may be none, so a `break` would not help. Mistral's copies its list of messages to add each one. Gemma 4's still compares every result with every call of the same answer. Rewriting those would take knowledge of what the template means, and a mistake would change prompts.

## Requests

Each cell has *n* = 40 / 400 / 4,000, with the built-in template. "An engine" is a scripted one that answers at once, and its figures are for the router and the bridge together. Otherwise they are the router's.

| To stand-ins | Chat | Messages | Responses |
|---|--:|--:|--:|
| One text of 100 *n* bytes | 1.9 / 3.6 / 14 | 1.4 / 3.3 / 15 | 1.1 / 2.3 / 13 |
| *n* alternating messages | 1.3 / 4.1 / 26 | 1.9 / 5.2 / 38 | 1.5 / 4.5 / 33 |
| *n* messages from the user | 1.5 / 3.9 / 23 | 1.6 / 4.9 / 30 | 1.5 / 4.2 / 29 |
| *n* system messages | 1.5 / 3.5 / 25 | 1.5 / 3.3 / 17 | 1.1 / 3.3 / 18 |
| *n* parts in one message | 1.1 / 2.9 / 18 | 1.6 / 3.4 / 20 | 1.5 / 3.7 / 21 |
| *n*/2 tools | 1.3 / 3.7 / 31 | 1.6 / 5.4 / 42 | 1.7 / 5.2 / 44 |
| A tool with *n* properties | 1.4 / 3.8 / 17 | 1.3 / 2.9 / 16 | 1.2 / 3.0 / 18 |
| *n*/2 calls, each with its result | 1.6 / 5.0 / 39 | 1.9 / 6.6 / 80 | 2.3 / 8.6 / 70 |
| *n*/2 calls at once, results reversed | 1.5 / 4.8 / 31 | 1.6 / 5.4 / 47 | 1.7 / 5.5 / 44 |

| To an engine | Chat | Messages | Responses |
|---|--:|--:|--:|
| One text of 100 *n* bytes | 7.8 / 7.7 / 27 | 2.2 / 4.2 / 21 | 4.7 / 5.5 / 17 |
| *n* alternating messages | 2.8 / 6.7 / 30 | 3.1 / 5.8 / 34 | 3.3 / 6.4 / 41 |
| *n* messages from the user | 1.8 / 5.6 / 26 | 2.4 / 5.1 / 31 | 2.0 / 4.8 / 29 |
| *n* system messages | 2.2 / 4.2 / 24 | 3.3 / 3.8 / 23 | 3.0 / 5.1 / 32 |
| *n* parts in one message | 2.8 / 4.3 / 18 | 2.2 / 5.0 / 29 | 2.3 / 6.6 / 27 |
| *n*/2 tools | 2.1 / 5.0 / 39 | 3.4 / 7.0 / 43 | 2.7 / 6.8 / 53 |
| A tool with *n* properties | 2.5 / 5.0 / 25 | 2.2 / 4.1 / 25 | 2.6 / 4.7 / 32 |
| *n*/2 calls, each with its result | 5.6 / 8.2 / 68 | 3.7 / 11 / 68 | 3.2 / 6.9 / 53 |
| *n*/2 calls at once, results reversed | 3.2 / 6.7 / 34 | 2.5 / 5.1 / 38 | 2.5 / 7.0 / 50 |

| Other endpoints | Stand-ins | An engine |
|---|--:|--:|
| `/tokenize`, one text | 0.6 / 1.4 / 7.8 |  |
| `/tokenize`, calls | 0.9 / 3.9 / 36 |  |
| `count_tokens`, one text | 0.6 / 1.0 / 6.9 |  |
| `count_tokens`, calls | 1.4 / 5.5 / 52 |  |
| `/prefetch`, one text | 1.0 / 2.1 / 11 | 2.9 / 4.1 / 17 |
| `/prefetch`, calls | 1.9 / 6.1 / 56 | 2.8 / 7.9 / 51 |
| `/explain`, one text | 0.7 / 2.0 / 26 | 1.4 / 2.3 / 20 |
| `/explain`, calls | 1.1 / 4.0 / 46 | 1.4 / 5.6 / 44 |
| A completion of 100 *n* bytes | 1.2 / 2.3 / 11 | 1.6 / 3.2 / 18 |
| 30 *n* token ids | 0.8 / 1.6 / 6.4 | 1.4 / 2.8 / 19 |
| 20 *n* ideographs | 1.2 / 3.1 / 19 | 1.7 / 4.2 / 33 |
| One word of 20 *n* letters | 1.0 / 1.6 / 12 | 1.3 / 2.1 / 17 |
| 20 *n* spaces and line breaks | 0.9 / 1.7 / 11 | 1.6 / 2.5 / 18 |
| Embeddings of 0.4 *n* texts, with 384 numbers each |  | 2.5 / 9.9 / 73 |

## Answers

Each cell has 300 / 3,000 / 30,000 tokens, unpaced.

| From stand-ins | Chat | Messages | Responses |
|---|--:|--:|--:|
| Text, whole | 0.8 / 1.0 / 3.7 | 0.9 / 1.0 / 3.2 | 0.7 / 0.9 / 2.8 |
| Text, streamed | 0.6 / 1.4 / 8.9 | 0.9 / 1.7 / 8.3 | 0.9 / 2.5 / 15 |
| With 64 stops, whole | 1.0 / 2.6 / 15 | 0.8 / 2.0 / 13 |  |
| With 64 stops, streamed | 1.1 / 2.9 / 21 | 1.1 / 3.1 / 22 |  |

| From an engine | Chat | Messages | Responses |
|---|--:|--:|--:|
| Text, whole | 1.3 / 1.5 / 2.4 | 2.4 / 2.3 / 2.7 | 2.4 / 2.6 / 3.8 |
| Text, streamed | 2.1 / 4.8 / 30 | 2.2 / 8.5 / 90 | 3.6 / 9.6 / 97 |
| With 64 stops, whole | 2.1 / 2.0 / 2.7 | 1.7 / 1.8 / 2.7 |  |
| With 64 stops, streamed | 2.3 / 3.7 / 25 | 2.9 / 8.2 / 63 |  |
| Reasoning, streamed | 2.2 / 3.9 / 24 | 2.7 / 13 / 67 | 4.1 / 12 / 81 |
| White space, streamed | 2.8 / 5.8 / 41 | 3.5 / 11 / 80 | 3.2 / 14 / 92 |
| One long call, whole | 1.8 / 1.9 / 3.3 | 2.4 / 2.7 / 3.6 | 3.1 / 3.2 / 5.0 |
| One long call, streamed | 2.2 / 5.6 / 34 | 3.8 / 13 / 116 | 4.4 / 15 / 118 |
| A call for each ten tokens, whole | 2.4 / 3.8 / 14 | 2.7 / 5.1 / 33 | 3.0 / 5.1 / 31 |
| The same, streamed | 2.5 / 4.8 / 29 | 3.6 / 8.9 / 65 | 3.0 / 9.0 / 63 |

## Commands and the admin API

| Two routers, two workers and a store, with 200 / 2,000 / 20,000 tenants | The command | The nodes |
|---|--:|--:|
| `tenant check` | 18 / 23 / 145 | |
| `tenant list` | 16 / 27 / 178 | |
| `tenant add` | 80 / 96 / 309 | |
| `tenant rotate` | 87 / 107 / 364 | |
| `tenant keep` | 14 / 24 / 121 | |
| `tenant remove` | 21 / 45 / 271 | 22 / 46 / 411 |
| `tenant prune`, only listing | 14 / 21 / 77 | 3 / 13 / 31 |
| `purge` | 14 / 13 / 15 | 21 / 22 / 82 |
| `status` | 16 / 19 / 17 | 5 / 17 / 29 |
| `/metrics` | | 3.7 / 5.7 / 5.7 |
| `/status` | | 0.9 / 3.7 / 6.6 |
| A tenant's first request, with a limit | | 2.1 / 1.6 / 1.7 |
| An idle second after all those requests | | 62 / 88 / 195 |

| Others | Sizes | CPU, ms |
|---|---|--:|
| `/metrics` | 24 / 240 workers | 1.8 / 2.7 |
| `/status` | The same | 1.0 / 2.3 |
| `status`, with the router | The same | 25 / 27 |
| A second of the live page, on Chromium's main thread | The same | 25 / 37 |
| `cell drain --seconds 0`, with all routers | 2 / 20 cells | 21 / 155 |
| `cell fill --seconds 0`, likewise | The same | 23 / 133 |
| `status`, likewise | The same | 18 / 185 |
| `purge`, likewise | The same | 23 / 344 |
| An idle second of one router | The same | 17 / 44 |
| `usage`, with 26,000 / 180,000 / 554,000 rows | 30,000 / 300,000 / 3 million lines | 261 / 2,880 / 16,300 |
| `usage --by tenant,user --csv` | The same | 160 / 1,280 / 9,490 |
| `load --trace --duration 2` | 10,000 / 100,000 / 1 million lines | 464 / 695 / 2,750 |
| `load --trace --report`, whole | 2,000 / 20,000 lines | 4,410 / 16,200 |
| `store backup` | 54 / 535 MB | 64 / 374 |
| `store restore` | The same | 82 / 865 |

Routers' figures include their idle work during the command, which is most of those for 20 cells. The largest `usage` took 369 MB, and the largest trace 315 MB.
