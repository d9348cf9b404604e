# How production routers do this job

Five systems route requests by cached prefix, or pool the cache behind such routing. This entry says
how each works, where it breaks at our size, and what Quillpath took from it.

There are two kinds of evidence here. **Read** means that we opened the linked file, at that commit;
of the long ones we read only the opening. **Survey** means the trials and reading notes
that the project began with (January 2027, a shared 32-core AMD EPYC machine, short runs that varied
by up to 30%). Survey figures chose the design. They are not our results, which are in
`docs/benchmarks/`.

## The common shape

All four routers can cut a prompt into blocks, chain a hash through them, and learn from engines'
stored and removed events who holds which hashes. They walk the prompt's hashes through an index
and weigh each worker's overlap against its load. They differ in the index, the score, and how much
they check their own knowledge.

| | Index | Choice of worker | Several tiers |
|---|---|---|---|
| Dynamo | Compressed radix tree, plus a hash map per worker | Lowest cost in blocks: backlog + prompt − overlap + blocks in use | An index for each |
| SMG | Event-fed index, or a tree of what it routed before | Greatest overlap, unless that worker is far above the mean load | Not in the index surveyed |
| llm-d | Two-level LRU map from block key to pods | Weighted scorers; lately, stay until a backlog limit | Recorded with each holder |
| vllm-router | Event-fed index with tiers | Uncached tokens and live load | Yes |
| Mooncake | A master's table of objects | Lowest predicted queue + transfer + prefill time | One pool of RAM and SSD |

Parts of the last two columns come from the survey.

## Dynamo

Read: [the indexer's README][dynamo-index] and [the stream cursor][dynamo-cursor].

Tree nodes hold runs of blocks, with the workers that cover the whole run and a cut-off for each
that covers part. Events name removed blocks by bare hash, so every worker also needs a map from
hash to node. One thread applies all of a worker's events, and lookups run on the caller's thread.
The README gives a lookup's cost as depth times workers, and records a known gap after a removal in
mid-chain. A small pure type classifies each sequence number as first, contiguous, stale or a gap.

- **Taken:** runs as nodes, lookups on the caller's thread, and stream recovery as a pure state machine.
- **Changed:** the map per worker. At 480 million entries the survey measured 42 GB, and 3 to 4 s to
  remove a worker. We own the workers, so our events name extents and that map is not needed.
- **Missing:** a cursor sees a gap only when a later event arrives. In the survey, an idle worker's lost
  eviction was still credited after 6 s. Our credit is a lease, renewed by an echo that carries the
  sequence number.

## SMG

Read: [the cache-aware policy][smg].

It has three modes: overlap from events, a tree of token prefixes that it routed earlier, and the same
tree over raw characters, which avoids tokenising. The best holder wins unless its count of requests
is above the mean by both a ratio and a margin. In a large pool a decision reads the holders and a
sample of 16 other workers. The header says that the approximate trees are split by `cache_salt`
and that the event-fed mode is not.

- **Taken:** a decision looks at a few holders and a sample, never the whole fleet.
- **Changed:** SMG is cheap on text only where it guesses (0.9 CPU-ms a request in the survey, against
  about 10 when event-fed). We want exact keys at the cheap price, so we remember what a raw prefix
  tokenised to. Our tenant and salt are in the root of every key, so no mode can leave them out.
- **Avoided:** load as a count of requests. One request may cost a thousand times another.

## llm-d

Read: [the indexer's architecture][llm-d].

The router tokenises every prompt, hashes its blocks, and scores each pod by consecutive matches.
It does not trust engines' hashes as keys. It computes its own from the tokens in each stored event,
and keeps a map from the engine's key to its own for removals. Events are sharded by pod, to keep
their order. In that version of the document, the event that clears a whole cache does nothing.

- **Taken:** the two keys, for our bridge to real engines. It frees us from each engine's hash function.
- **Taken,** from the survey's notes on its blog: the router names a holder, and the chosen worker copies
  from it. They report 165 ms against 1,173 ms to recompute 32K tokens.
- **Changed:** its keys are 64-bit FNV. That is enough to steer, but our keys also decide what a block
  contains, so they are 128 bits of SHA-256. Only the index uses short ones.

## vllm-router

Read: [the `kv_aware` policy][vllm-router].

It prices a worker by the tokens that it would have to prefill. Selection and reservation are one
step, and a shared handle frees the reservation exactly once, whichever path ends the request.
Credit that cannot be confirmed at that step is dropped, and the worker is charged for the whole
prompt. Text may be rendered into tokens by each backend separately.

- **Taken:** cost in uncached tokens, load released exactly once, and no credit when in doubt.
- **Avoided:** work that grows with the fleet. The survey measured 5 CPU-ms a request at 16 workers and
  76 at 1,000.

## Mooncake

Read: [the store's design][mooncake]. The scheduler is from the survey's notes on the FAST '25 paper.

A master allocates space and holds all metadata, while data moves directly between clients. The
master is either a single point of failure or elected through etcd, and restarts from periodic
snapshots. The scheduler predicts each worker's time to first token, copying included, and answers
429 at once if the best misses its target. A request diverted from a busy holder pulls the prefix
with it, so hot prefixes replicate without any forecast.

- **Taken:** most of our routing. A route is a plan with a predicted time, blocks move rather than
  being recomputed, and refusals come early.
- **Left:** the master. A block's place in our store follows from its key, and all that a router knows
  can be rebuilt from the streams.
- **Added:** a keyed digest, checked at every use, so a wrong block costs time and never an answer.

## What mattered most

In the survey's simulation of 24 workers, with a ceiling of 33.5 requests a second each, a
Dynamo-style score sustained 3.0 with default weights and 13.9 when tuned. Letting workers copy
blocks raised that to 30.4, and serving short jobs first to about the ceiling. A cleverer score then
added a few percent. The first guess, that the score would decide the result, was wrong. So the
effort here went into moving blocks, ordering work and keeping credit honest.

One caution from the same notes: on three workers, SMG measured no gain from events over guessing
from history. An exact index has to earn its keep at scale, under eviction and faults.

[dynamo-index]: https://github.com/ai-dynamo/dynamo/blob/04554229436fca46d1d2b3e6c681b2607e71b604/lib/kv-router/src/indexer/README.md
[dynamo-cursor]: https://github.com/ai-dynamo/dynamo/blob/1eceae943e2a7534c26700e286225ddcd50b5940/lib/kv-router/src/recovery/cursor.rs
[smg]: https://github.com/smg-project/smg/blob/02e72830e8a7ef8e089b791e5a25cafe8ef9be52/model_gateway/src/policies/cache_aware.rs
[llm-d]: https://github.com/llm-d/llm-d-kv-cache/blob/11acdea621aaac590c09d807f294398cada4ecea/docs/architecture.md
[vllm-router]: https://github.com/vllm-project/router/blob/0038bc7964cbbe3239f8eb3f8e16c978cabc540d/src/policies/kv_aware.rs
[mooncake]: https://github.com/kvcache-ai/Mooncake/blob/01c596dc61e8eadcca7c632b25f84a399e5fa5b8/docs/source/design/mooncake-store.md
