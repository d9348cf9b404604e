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
later hits none. The bridge strips that option, but a client could reach the engine directly. The first rule was that a known chain
stored *from its root* adds no copy, since an engine hits a first block rather than computing it again.

That was wrong, and not harmlessly. vLLM skips its cache for `prompt_logprobs`, so one such request stores a
true second copy of a system prompt. When that copy was evicted we dropped the prompt, which the engine then
never announced again: the tenant was invisible on that engine for good. Such stores now count as *doubtful*.
A block with only doubtful copies left earns nothing, but is remembered, and a later store below it proves it.

vLLM's LMCache and Mooncake connectors publish stores and never removals. Mooncake's medium is `cpu`, which
we had taken for host memory and would have credited for ever. It now earns nothing. LMCache's medium is
its own to choose, and we did not read its source.

## The withheld reset

Replaying the recording, credit matched `cached_tokens` for 26 of 27 requests. The other follows a reset that
the idle engine published only with the next request: credit 320, hit 0. No probe can see that.

The first answer was to send an idle engine one token every 2 s, and hope. It left three holes. A client's
400 counted as a step, so a trickle of bad requests silenced it. Nothing followed if the token never came,
and vLLM's `/pause` clears the cache and then answers no request, with `/health` still 200. And a frozen
scheduler behind a live server lost its credit but kept taking requests, each of which waited out its deadline.

So a step is now part of the proof: no token or new batch for 2 s, no credit. On a live vLLM 0.32.0, credit
ended 0.26, 0.16, 0.36, 1.03 and 0.72 s after five resets, 1.85 s after a SIGSTOP of the scheduler, and 2.05 s
after `/pause`. Credit at first also lapsed during any step of over 2 s, which on a slow engine is every cold prompt. A step
is now allowed four times the predicted time of the prompts in hand. An engine that is paused and reset just then keeps its
credit for that long.

## A slow step or a hang

That allowance still failed healthy work. vLLM on a CPU compiles a kernel for its first log-probabilities, and one adapter ran 15 times slower than its model. Both
times the bridge failed the request. In a benchmark's warm-up, two engines that were short of CPU made a 502 of a harmless one.

From outside, a long step and a hung scheduler look alike: the server answers and nothing else happens. We tried not deciding between them early.

| Option | Verdict |
|---|---|
| A longer allowance | A request on a hung engine would miss its ten seconds while others have room |
| The scheduler's CPU time | vLLM's metrics cover only its server, and a GPU's work shows in none |
| Tell the router, which moves the request once if it can and otherwise waits | Built in debec9a and 378cf15, and taken out. Once, because the request may be the cause |

The engine stayed up for a minute meanwhile, and reported the stall as latency, so routers held new requests and did not answer 503. On live vLLM, streams then survived a compile of 15 s.
The price was that a stream on a scheduler that had really hung waited for that minute, and the tests of a hung and of a dead engine failed. That breaks the ten seconds, so it lost.

The fault check then caught a refusal after 10.2 s. An unstreamed answer's time is set aside while its engine shows life, and so were the 2 s that it takes to notice that it does not.
The old quick failure had hidden that. The news of a stall had to take that time back.

So a step that is far slower than predicted still fails its requests. A next try could move requests at the first sign of a stall, as this did, and still end streams after 9 s.

## What the engines' sources showed

We had forwarded every field but the salt's. This is from reading vLLM 0.32.0 and SGLang 0.5.23, not from trials:

| Found | Effect | Change |
|---|---|---|
| SGLang aborts by `rid.startswith` | A client with the id `a` that hangs up cancels a sixteenth of everyone's requests | `rid` is removed |
| `kv_transfer_params` and `bootstrap_*` name remote blocks and hosts | A way round the salt, where a connector is set up | Removed |
| SGLang's `/health` sleeps for a second | We dated life from the question and paused 0.4 s, so an idle SGLang would have been "dead" for part of every cycle, failing all open requests | Dated from the answer |
| vLLM rejects salts with `/` or over 128 characters | Only the keyless tenant got a 400 | Those are hashed too |
| Both can end an answer with the reason `abort` and then `[DONE]` | A short answer that looks whole | It is a failure |

A review of our own code added two. An old engine reports no salts, so a restarted bridge credited every
tenant's history to the keyless one. And a number such as `1e999` in `vllm_xargs` made our parser skip that
object, and so pass the option that we meant to strip.

## Slices

This and the next three sections describe the bridge of 674b11b. [batching.md](batching.md) says what has replaced parts of them.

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
fled a blocked engine and became cold prompts elsewhere. On a live vLLM on two CPU threads, one cold prompt of 6,000 tokens took 6.16 s
in slices, with 11 hits passing, and 6.13 s whole. A GPU will charge more for each slice.

At first a prompt went whole if the engine had been quiet for 2 s. But cold prompts go to the quietest engine,
and a whole one of 100,000 tokens blocks it for 7 s. A quiet engine now just gets longer slices.

## Learning the speed: three wrong guesses

Agent traffic had refusals even at 85 requests/s on 24 engines, 42% of the ceiling. They came in the first
step of a run, which follows a warm-up at 50 times the pace: requests failed at their deadline in the bridge.
The estimate was a mean over 50,000 tokens, so it stayed many times too high for seconds. Routers then saw a
recompute of 60,000 tokens as nearly free, and the bridge sent it whole and allowed it no time of its own.

| Design | Agents at 86/s, first step, seed 102 | Why |
|---|---|---|
| A mean; advertise 100 times the guess while unmeasured, and up to 4 times an old measurement | 2 refused in 40 s, 1.18 times the never-seen tokens computed | As above. The hope was there because routers avoid an engine that seems slow, which is then never measured again |
| A median of 15 turns weighted by time, and a slower hope | 346 refused in 40 s; 467 in 20 s | A few engines had one slow sample and sat out the warm-up. The rest overflowed into the store, and store reads gave no samples, so they still claimed 300,000 tokens/s |
| The same, with no hope: the bridge times an idle engine itself | None refused, 1.02 computed | **Chosen**. It costs 512 tokens of cache at doubling intervals |

Only the first was committed (`18e1c7e`). The third guess was that a store read can simply count as compute.
An engine that had just taken on a crowd then claimed 75,000 tokens/s. We believe that is what drew cold
prompts to the busiest engines in the next table's second row, though overload handling changed in the same step.

## A shared tier, learnt

Over engines that write early to a common store, Dynamo did well by spilling eagerly: its tuned credit of 1.1
amounts to knowing that a miss is cheap. Our router priced the same move as a recompute, five times too dear,
and so kept crowds on too few engines and sessions behind cold prompts. A flag for it would be one more thing
to tune. The bridge can see it instead, if the router says how much of a prompt *any* engine holds: a slice in
that range hits or does not. It reports the speed of the hits as its pace of copying from peers, which the
score already prices, and runs such slices beside the computed ones.

Twenty-four improved engines, 60 s steps, seed 101. Extra wait in seconds; brackets broke a limit.

| Bridge | Crowd at 585/s: p99, cold p90 | Crowd at 685/s | Agents at 186/s: p90 |
|---|---|---|---|
| `18e1c7e`: earliest due first | 2.53, 1.35 | not run | not run; (0.58) and 0.49 at 174/s |
| `4f93e84`: the workers' order, no shared tier | (2.59, 3.64) | (3.23, 4.83) | (0.56), just before that commit |
| `fdc4173`: shared tier | 0.62, 0.96 | 0.92, 1.03 | 0.36 |

The first row surprised us: on quiet cores the old bridge held a crowd that it had failed on a busy machine.
Its order differed from the one that routers predict, so it handed back 1,100 requests a minute, which
probably spread the crowd by accident. Matching the order removed nearly all of them.

A crowd's first seconds are still wasteful. Engines that take its overflow before the prefix exists compute the
same slices side by side. Having them wait for the first would need the router to say what is in flight.

## A crowd is one cold prompt

In a flash crowd, bridges refused 21 to 90 requests at every rate tried, even at 14% of the ceiling. Each
request that waited on the crowd's one cold prefix added all 30,000 tokens to the backlog. The queue now
counts a chunk only for the first job that needs it.

## Not done

- No GPU and no real shared store were run.
- Disk tiers earn no credit.
- A bridge that starts after the replay buffer has rolled over still costs its engine the cache.

## The first live check

These ran with two engines of eight seats, on the CPU of a busy shared machine. The model was the first four layers of
SmolLM2-135M-Instruct.

| | vLLM 0.32.0 (a third party's wheel) | SGLang 1.0.1 | llama.cpp |
|---|---|---|---|
| Later turns' tokens that hit, with the right, a wrong and no template | 81.8 to 82.1% | 90.0% | 89.9 to 90.0% |
| Turns that changed engine, of 72 | 0 | 0 | 0 |
| Salt trial | `honoured` | `honoured` | `ignored` |
| 14 streams at once | All answered | All answered | All answered |
| Their slowest first token, routed and by round robin | 1.6 and 0.1 s | 0.7 and 0.2 s | 4.4 and 2.5 s |
| Pausing, freezing and killing an engine, and killing a bridge and the router | Passed | Passed | Passed |

The streams share an opening, so they fill the engine that holds it first, and some wait there for a seat.

With all 30 layers, llama.cpp computed about 260 tokens/s and **failed the check**. Six sessions that begin at once need over ten seconds there, so 3 or 4 of their 30 turns
were refused. Bursts of 6 and 8 streams, which round robin began within 7.3 s, were all answered. Of 10 streams, which it began within 10.0 s, 4 were refused.
Give the tenants of such an engine a longer [`max_wait_s`](../docs/limits.md).

## The rules in detail

A hit that arrives behind a cold prompt waits for all of it, unless the engine lets it pass, as vLLM does with
`--long-prefill-token-threshold`. A bridge tries this with a cold prompt of 0.8 s before it serves, unless the engine
computes under 5,000 tokens/s, and goes on watching it in traffic. Where hits wait, the bridge has cold prompts computed in *slices*:
ever longer prefixes that the cache keeps, with hits passing in between. A slice is about 0.1 s under editor
traffic, grows to 2 s as hits become rare, and ends with one of the engine's blocks. Prompts are sliced only while the routers' token counts have
matched the engine's. A client's `cached_tokens` leave out what was computed this way.
A request that returns to an engine, as after it was handed back, reports no more than was known to be cached there at its first try.

Where hits do pass, two long prompts at once could take all of every step. So one that runs beside a longer one is sliced, at 4,096 tokens.
A request that others' long prompts have held up for 3 s moves, if another engine would answer it in less than that. Once it has lost 5 s in the bridge or between slices, it moves to any engine that can begin it in time.

Without the plug-in, engines may share a store of their own, such as LMCache's multi-process server (see Tenants). A bridge notices this when
prefixes that its engine does not hold, but that were computed before, turn out to hit. It then counts them as reads and
not as computing, and routers move sessions at that price. For this, each router remembers the last 900 million tokens of
prefixes that it sent to a model's engines, in up to 36 MB.

Slices and trials show in the engine's metrics as completions of one token. So does a request that the
bridge sends after each second in which the engine's scheduler took no step. That proves the scheduler alive,
and makes it publish a reset of its cache, which vLLM withholds while idle. An engine without events is sent a trial's cached prompt, whose miss shows a reset. llama.cpp is asked for `/slots`
instead, since a prompt would displace a session. `--let-engine-idle` sends an idle
engine nothing after the first trial, and leaves a sleeping llama.cpp asleep. Credit then outlives a reset until the next request.

Credit from events is exact, for blocks of any size in GPU or CPU memory. A copy in CPU memory counts only if the engine announced the block first, or the event has its salt. Credit needs a step of the engine's scheduler
within the last 2 s, and after it a replay that proves the bridge's copy. Tokens, events and changes in the engine's gauges show steps.
So an engine that computes a long prompt in one step has no credit until that ends.

The bridge sets these fields of a request. `scrub.rs` lists those that it refuses or removes.

| Field | Change |
|---|---|
| `cache_salt` | Always set, to `quillpath:`, a number from the ledger, and a hash of model, tenant and salt. So nothing hits what the engine cached before it was bridged |
| `kv_transfer_params`, `return_token_ids` | Set to move blocks and streams. The ids are taken out again |
| `stream_options.include_usage` | Set on streams. The usage event is dropped again unless the client asked for it, and its other fields go to the last chunk |
| The header `x-request-id` | Gains a dash and 16 random digits, so that no two requests have one id in the engine |

| What happens | What the bridge does |
|---|---|
| The engine answers 500 or the like | Logs its status, but not its text, which may quote the prompt. One other engine is asked, or another rank if there is none, and then the client gets the error as it is. A 401, 403 or 404 becomes a 502 |
| The engine answers 408 or 429 | Hands the request back to its router |
| The engine answers 503, or aborts an answer before its first token | Each other engine with room is asked. Up to three more tries follow, after 0.5, 2 and 4 s, or two with two engines. Then the client gets the 503 |
| Its link to a router breaks, or that router is paused | Goes on over a new link, with nothing lost, repeated or charged twice. A stream outlasts a pause of 30 s, and a cut or a proxy's restart of 8 s |
| A router dies | Cancels its requests after a second, after 10 s if a proxy before it is down too, or after about 30 s if its host is silent |
| A batch of events is lost, even the last | Fetches it by replay within half a second |

The bridge reads data-parallel ranks from vLLM's `/metrics` or SGLang's `dp_size`, and adds each rank to both event ports. On an SGLang that takes adapters, a `--model` that it does not list is taken for one.
