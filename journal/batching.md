# Scheduling in front of a batching engine

## The problem

The first bridge was tuned on our own worker behind vLLM's interface, which answers a small request at once. A real
engine takes two or three steps over anything. The bridge counted that as slow computing, shrank its slices and its
window, and starved the engine: at half its prefill rate it refused half of what the engine served alone. It also
reported no decoding, so three engines filled while a fourth idled, and it cut any stream that was silent for 9 s.

So the benchmarks first got an engine that batches (`quillpath-stock batching`). Unless stated, the figures below are
of eight such engines on a busy shared machine, one run each, with steps of 20 to 45 s. They rank designs and no more.

## Latency and rate

Each turn teaches one of the two: the rate if computing was most of its time, and otherwise the latency. Both are medians
of 15. We did not use throughput over busy periods. With latency, an engine at low load always has something in flight,
so that measures the offered rate.

| What went wrong | Why | Change |
|---|---|---|
| An idle engine's rate read 45 tokens/s | The one-token idle request counted as a rate | Under 256 tokens teaches only latency |
| The rate read 64,000 of a true 20,000 | A hit that shared a step with a cold prompt set the latency to 0.4 s, and that was then subtracted | A turn beside much other work may only lower the latency |
| After a slowdown, 700,000 tokens/s was believed for 11 s | Samples waited for the usage at the end of an answer, and steps then took 0.5 s | An engine cannot have computed more than it was given, so an overdue turn bounds the rate at once |
| Rates of 3,000 and 79,000 | That bound used a guess of the work ahead, and the next sample replaced it whole | The bound counts all that could have been computed |
| A shared tier was found where there was none | Another job had brought the blocks | Only a gap of two chunks that no job covers counts |

The slowdown is the benchmark's own: the warm-up runs 50 times faster. It was a useful fault, since each of these
also made a real engine's pause costly.

## Slices

A slice costs the cold prompt one latency, and a hit half a slice, so the best length is `sqrt(2 w L / n)`. That one rule
gives 0.1 s under editor traffic and no slices at all when every prompt is long, where the old bridge lost.

We first used slices of 2 s until hits had been seen to wait twice. That costs every bridge two stalls of 2 s, and a run
of 20 s never got past them. Now the rate of hits alone decides, unless hits are seen to pass within the engine.

With `--long-prefill-token-threshold 1024` at 120 requests/s, slices gave an extra wait of 0.19 s at p90 and whole
prompts 0.32 s, but cold prompts just missed their 3 s with slices and met it whole. So the engine's own means is used
where it has one. We first waited to see that in traffic, but short slices hide it, and a warm-up with no hits never shows it.

Now the bridge tries once before it serves: 0.8 s of cold prompt, and one token 0.1 s behind it. Hits pass if the small one takes under
half as long. A fixed 8,192 tokens at the first idle moment was tried before; it would stall a CPU engine for many seconds and can meet
real requests. On `chunked` engines at 128 requests/s, cold prompts missed their 3 s (3.45 s) when sliced and met it whole, while p90 rose from
0.18 to 0.42 s. The gain is one step of about 12%.

vLLM's `priority` was read and not used. Running requests get a step's budget first, so it does not let a hit pass a
prompt that has begun.

## The score

The workers' score moves a session whenever that is quicker for the request at hand. Between engines a move is a
recompute, which holds up the next engine's sessions until they move too.

| Score, steady traffic at 100 to 120 requests/s | Computed over never-seen tokens | Extra wait at p90 |
|---|---|---|
| The workers', in seconds at the measured rate | 2.7 | endless |
| Computing priced at a fixed 10,000 tokens/s, waits in seconds | 1.9 | 3.4 s |
| Queues and computing both priced in tokens | 1.02 | 0.15 s |

The third row also has the shorter window and the immediate slicing above. In the first, a stale rate made a recompute
look like 30 ms. In the second, waits looked like nothing during the warm-up, so no popular repository got a second holder.

That left a flash crowd, which needs four or five holders within a second. On engines with a prefill threshold:

| Flash crowd at 103 requests/s | Computed | p90 | Refused |
|---|---|---|---|
| No discount for popular prefixes | 1.56 | 0.51 s | 3.9% |
| Nearly free above a whole engine's work for each holder | 1.62 | 3.3 s | 6.0% |
| Nearly free above half | 1.12 | 0.44 s | none |

A threshold on prefill work (`6c4d824`) did not see long answers on one system prompt, which are little prefill: the first
holders ran out of seats, and the first token's p99 was 1.6 s against round robin's 0.2 s. The price now falls smoothly with
the rate of requests for each holder, which gave 0.3 to 0.5 s there and kept the crowd. Each router counts only its own
requests, so many routers replicate later than one.

Holding hits back while a crowd's prefix is computed made the crowd's p99 worse (3.5 s against 2.9 s), and was not kept.

## A store behind the engines

Over workers that read a shared store, agents' turns waited 1.07 s at p90 where SMG's waited 0.36 s. There were three causes.

- The bridge sliced for nothing, as above.
- The benchmark's engine counted each slice as a reuse, and so kept the wrong blocks. It now ignores slices.
- A session that had left every engine's memory looked cold, since the store publishes no events. Its read of a second counted as six seconds of
  computing, which drove that engine's other sessions away. Routers now remember which chunks they have sent, and the bridge
  counts those as reads for as long as they turn out to hit. A bridge's own memory would not do, as a session can return anywhere.

With all three changed, 640 sessions on eight workers waited 0.15 s at p90, against SMG's 0.17 s and plain hashing's 0.10 s. We did not measure the
three apart. On three other seeds the routers are level at p90, but we still read 10 to 35% more from the store than SMG in most runs, because some turns move.

Our first version had one verdict on whether the store hits. A store that takes only evicted blocks then made every move look like a read, and
the fleet computed 1.35 times the never-seen tokens. With one verdict for evicted blocks and one for held ones it computes 1.0 to 1.04 times,
though on other seeds and at lower loads.

## A quiet tenant

Two engines, three times overloaded by 1, 5 or 50 tenants with cold prompts, tiny prompts or long answers, beside one that sends two hits a second.

| What the quiet tenant met | Why | Change |
|---|---|---|
| Beside 50, hits waited 1.9 s at p50 | A hit's service is 3 ms and a busy engine's steps take 300, so it always counted as backlogged | The door excuses 0.4 s of each wait for an engine: 0.15 s |
| Beside 5 that fill the seats, a fifth were refused | The door held it for the whole queue's wait, though it gets the next seat | Only heavy tenants are held for that: none refused |
| Beside 50 that fill the seats, 23 to 58% were refused | Probably because its waiting requests make it count as heavy | Not solved |
| Beside 50 with tiny prompts, an eighth were refused in one run of six | Not known | None |

## Seats

Only SGLang tells its seats. Otherwise an engine counts as full when it reports more requests waiting than the bridge
has prompts in it, or a short turn is overdue, twice in a row. Being full is a wait and not a refusal, or we would fail where round
robin queues. The first live run on SGLang still refused 6 of 14 streams beside an idle engine: routers moved a lagging job
only to a *faster* worker. On engines they now move it to one with a seat.

Our stock engine reported its decoding requests as waiting, so bridges took it for an engine with one seat, and the
fault check refused a fifth of its requests. An engine with such gauges would do the same.

## Slow engines

On a CPU, SGLang's latency is a second and follows the last prompt. Sessions went to and fro on it, so routers now see
at most 0.1 s. With no tokeniser a router's count was several times too low and so was its price for a move: 14 of 24 turns
moved. The bridge now reports its rate in the routers' tokens.

## Not done

- llama.cpp fails the live check's 14 streams: 13 were refused where round robin answered all, slowly. Each slot computes a shared
  prefix again, and served credit does not know that. A step's allowance now assumes a miss there, but routing does not.
- The bridge learns one rate, though prefill slows with the context. It corrects a prediction only once [the prompt is under way](long-prompts.md).
- No GPU was run, so the cost of a slice in a real front end is unknown.
- An unstreamed answer hides its first token, so the queue moves on by its estimate, or when the engine reports none waiting.
- Copying a prefix between engines through `NixlConnector` was not tried. It is the only way left to gain on agents'
  conversations, where every router with affinity is limited by the same evictions.
