# Bridging real engines

## The problem

vLLM and SGLang publish numbered batches of cache events and can replay recent ones. They have no
heartbeat, no snapshot and no sign of a restart, and they name blocks by opaque hashes at a block size of
their own. Routers that subscribe directly therefore go on crediting a lost eviction, a reset or a restart.
We wanted routers to keep one protocol and one index, so a bridge turns an engine into an ordinary worker.

## Proof by replay

Every 400 ms the bridge asks for a replay from a batch that it has applied. Batches carry a timestamp, so
equal bytes prove that the same process is there, and the rest of the reply is whatever the live stream lost.

Probing from the *last applied* batch has a hole. A restarted engine whose first live batch happens to bear
the next number is applied, and then vouches for itself for ever. So the probe starts at the last batch that
a *probe* returned. That fetches every batch twice, which is cheap on loopback.

The price of a small replay buffer is that this anchor may have expired. Any replayed batch that matches an
applied one is then accepted.

## After a gap that replay cannot fill

Dropping credit is not enough. A system prompt is never evicted, so it is never announced again, and all
below it has an unknown parent: the engine would stay invisible for good.

| Option | Verdict |
|---|---|
| `POST /reset_prefix_cache` | Needs vLLM's development mode |
| Ask for `kv_cache_report_mode: full` until the mirror has caught up | Keeps the cache, and would be best for upgrading bridges. Only recent vLLM has it, it makes copy counts unknowable, and we had no live engine to try it on. Not built |
| Change every salt | Works on any engine that reports salts, and is exact. Costs that engine's cache once. **Chosen** |

A stream that kept losing batches would then wipe the cache at every probe, so a run of losses changes the
salts at its start and again only after 10 s of calm.

## Salts without a table

A salt spells out its namespace's root key. A restarted bridge can so rebuild the mirror from replay alone,
and the engine's logs name no tenant. The keyless tenant's salts pass unchanged, which also lets the test
replay the recording byte for byte.

## Copies

vLLM can hold a block twice and reports each copy, so we count. But the recording has a hit announced again
(`report_mode_full`) that looks like ten new copies; counting those would credit 320 tokens where the engine
later hits none. The bridge strips that option, but a client could reach the engine directly. An engine
hits a chain's first block rather than computing it again, so a known chain stored *from its root* adds no
copy. When that guess is wrong, it credits too little.

## The withheld reset

Replaying the recording, credit matched `cached_tokens` for 26 of 27 requests. The other follows a reset that
the idle engine published only with the next request: credit 320, hit 0. No probe can see that. The bridge now
sends an idle engine one token every 2 s to force a step. That follows from the recording, and has been run
only against a scripted engine.

## Slices

Holding requests back lets the bridge choose their order, but once a first-come engine has begun a cold
30,000-token prompt, every hit waits 2 s. The engine's own cache offers a way out: ask it for ever longer
prefixes, one token of output each, and let hits pass in between. The tokens come from the router, only for
cold prompts, and only when other requests are about.

Over eight first-come engines with steady traffic, in steps of 30 s on a shared machine (one run each):

| Requests/s | Share of the ceiling | Extra wait at p90 / p99, whole prompts | With slices |
|---|---|---|---|
| 110 | 40% | 0.37 / 1.59 s | 0.07 / 0.17 s |
| 150 | 54% | 1.72 s / refused (4%) | 0.10 / 0.20 s |
| 195 | 73% | refused (16%) | 0.12 / 0.24 s |

Whole prompts also computed 1.5 to 1.65 times the never-seen tokens at the higher rates, against 1.04: hits
fled a blocked engine and became cold prompts elsewhere. To repeat this, make `tokens_to_slice` in
`bridge/relay.rs` return `None`. A real scheduler will charge more for each slice than the stand-in does.

## A wrong guess: learning the speed is enough

The first version told routers its measured speed, or a guess of 10,000 tokens/s before any measurement.
In a warm-up at 50 times the usual pace, some engines never filled. Routers avoid an engine that seems slow,
so it got no long prompt and its estimate was never corrected. The advertised speed is now optimistic while
unmeasured, and drifts up to four times the measurement while that is old and no long job is queued. The
same warm-up then filled every engine.

## A crowd is one cold prompt

In a flash crowd, bridges refused 21 to 90 requests at every rate tried, even at 14% of the ceiling. Each
request that waited on the crowd's one cold prefix added all 30,000 tokens to the backlog. The queue now
counts a chunk only for the first job that needs it. The runs before and after are in
[the comparison](../docs/benchmarks/peers.md).

## Not done

- No live engine was run. A CPU build of vLLM takes too long.
- Data-parallel ranks, adapters and disk tiers earn no credit.
- An unstreamed answer hides its first token, so the queue moves on by its estimate.
