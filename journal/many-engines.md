# One bridge for many engines, and one command

**The problem.** An independent trial (by a model) needed three commands where SMG needed one, and a bridge with up to eleven flags for each engine. A wrong URL gave a bridge that waited for ever and did not say for what.

## Shape

Sources give a stream of sets of addresses. The crew keeps a task for each address, and drains one that leaves the set. A list is a stream of one set, and a DNS name gives one every 2 s. A pod selector, or a bridge's share of a fleet, would be another such stream.

| Option | Verdict |
|---|---|
| `up` starts a process for each engine | No help for a set that changes |
| A thread and runtime for each engine | Dropping the runtime would end its tasks for free. Not built: each would wake by itself for every timer |
| One link to each router for all of a bridge's engines | Fewer sockets, but leases, repairs and the ledger all assume one node for each link. Not built |
| **A task for each engine, each with its own links** | Chosen. Routers did not change. An uplink had to learn to close, since its tasks had lasted as long as the process |

**A trap.** Routers take workers with one address for ranks of one engine, and avoid them together after an error. So a listed engine's address has its own URL after the bridge's.

**Metrics** were sampled ten times a second into one registry. With a set that changes they are read at each scrape instead.

**Cost.** One run of a development build on four shared cores, with scripted engines that have no events:

| Engines | `up` is ready after | The idle bridge's cores | Its memory |
|--:|--:|--:|--:|
| 1 | 1.4 s | 0.003 | 28 MB |
| 333 | 1.9 s | 0.24 | 79 MB |

Then 2,000 requests came at about 200 a second, while a tenth of the engines began at one moment to drop every connection, and later returned. 1,999 were answered rightly, in 37 ms at p99, and all 333 engines served again.
One got a 502. Its body was not kept; a request that fails at two engines is not sent to a third, which would explain it. A bridge has one thread, which has not been loaded with streams of so many engines.

## Advice

The order is reasoned, not measured: refusals cost answers, a missing tokeniser costs exact prompts and makes events nearly useless, and hit counts need one flag where events need four.

## Embeddings and other tasks

Engines of one model may differ in what they serve, and none lists it.

| Option | Verdict |
|---|---|
| Read vLLM's `/openapi.json`, or tell 405 from 404 with a GET | llama.cpp answers 404 to every such GET |
| Send each endpoint a request when the engine joins | Four errors in every engine's log, for endpoints that most fleets never use |
| Believe the first 404 or 501 | One client's odd field could take the endpoint from every tenant |
| **After such a status, the bridge asks for itself** | Chosen. The job is handed back with the new offer, so even the first request finds an engine or gets a 400. That took 52 ms on live engines |

A trial of completions proves nothing of an endpoint that drops the salt. vLLM 0.32 reads it for embeddings and scores. SGLang's reranking is assumed not to, which was not checked against its source, so a shared language model does not rank there.

**A wrong guess.** The first test of conversations gave hits and misses the same cost, and two of 16 conversations moved. The router was right to move them: the test's engine now charges for what it computes.

**Live.** OpenAI's and Anthropic's SDKs and Claude Code 2.1 were answered through `up` by two vLLMs with default flags, and by two llama.cpp servers. None of eight conversations changed engine. One `up` served vLLM 0.32 with a language model, an embedder and a reranker, and two llama.cpp servers. `/infill` has met only scripted engines, since the live model has no tokens for it. SGLang was not run.

## The rules in detail

`up` is ready once one engine serves and the others have had 10 s. It names each that does not answer or is no engine, and so does `status --dir`. Those join when they can.
It stops with an error if every address is something else's, or if none serves within `--ready-timeout`.

| Flag | Engines | Their workers' names |
|---|---|---|
| `--engine URL` | One. Only this goes with the plug-in | `NAME` |
| `--engines URL,URL` | Each of the list. The other flags apply to all | `NAME-HOST-PORT` |
| `dns+URL` in that list | One at each address of the name, which is looked up every 2 s. IPv6 counts only if there is no IPv4. One that goes is drained, and a look-up that fails changes nothing | The same, by address |
| `--engine-selector LABELS` | Each of those pods | `NAME-POD-DIGEST` |

`/v1/embeddings`, `/v1/rerank`, `/detokenize` and llama.cpp's `/infill` go to an engine of their `model`, with the same keys, salts, limits and log as completions. Routers do not convert them.
An engine shows that it lacks one when it is first asked, and the request goes to another. If all lack it, the answer is a 400. Until the engine gives its count, four bytes of the body count as a token.

An engine that only embeds or ranks joins like any other. vLLM has no prefix cache for most such models, and otherwise their embeddings take the trial.
