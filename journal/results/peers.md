# Beside other routers

Every router gets the same eight simulated engines and the same seeded traffic from `quillpath load`, as one tenant. No answer was
wrong in any run. `bench/run goodput` installs Dynamo 1.6.1, SMG 1.13.0 and vllm-router 0.2.0 from PyPI, and needs a
C++ compiler, `ip` and user namespaces.

## 0.3.0

A plain release build of c9637b69 ran with the method and the peers' settings of the next section, which were not tuned again. All 21 fleets of a seed ran at once, on 21 cores of a 32-core AMD EPYC virtual machine.
Those cores were at most 71 to 82% busy, and the host withheld 330, 496 and 251 CPU-seconds in about 400 s each. Loads in brackets broke a limit.

| Traffic | Engines | Router | Seed 789725 | Seed 835995 | Seed 56402 | Median of the best |
|---|---|---|---|---|---|--:|
| Steady | `chunked` | Quillpath | 99 112 128 (146) (163) | 102 113 130 (144) (160) | 99 114 129 (146) (156) | 129 |
| | | `dynamo-tuned` | 87 97 (114) (130) (146) | 90 99 116 (128) (144) | 87 100 114 (130) (142) | 114 |
| | | `smg-tuned` | 34 (50) 63 78 (100) | 37 (51) (65) (78) (102) | 35 49 65 78 (101) | 78 |
| | | `vllm-router` | (39) 56 69 (88) (114) | (42) 58 70 90 (116) | (40) 54 72 (89) (116) | 72 |
| | `batching` | Quillpath | 73 85 (99) (115) (129) | 76 86 101 (116) (126) | 74 85 99 (116) (130) | 99 |
| | | `dynamo-tuned` | 54 64 72 (86) (101) | 57 65 73 (86) (102) | 55 (63) 74 (86) (101) | 73 |
| Flash crowd | `chunked` | Quillpath | (70) 84 (98) (114) (132) | 75 85 99 (117) (130) | 72 85 99 115 (132) | 99 |
| | `batching` | Quillpath | 56 72 82 (100) (115) | 59 73 84 (102) (115) | 57 73 84 99 (116) | 84 |
| | | `dynamo-tuned` | 24 31 (40) (48) (57) | 25 33 (40) (49) (59) | 24 32 (39) (49) (60) | 32 |
| | | `smg-tuned` | 16 24 31 (40) (48) | 17 24 32 (40) (48) | 16 24 (31) (39) (50) | 31 |
| | | `vllm-router` | (24) (31) (40) (48) (57) | (25) (33) (40) (49) (59) | (24) (32) (39) (49) (60) | None |
| Sessions | `chunked-2x` | Quillpath | 320 400 (480) | 320 (400) (480) | 320 (400) (480) | 320 |
| | | Dynamo, credit 4 | 240 320 400 (480) | 240 320 (400) (480) | 240 320 (400) (480) | 320 |
| | | SMG, threshold 0.3 | 240 320 400 | (240) (320) (400) | 240 (320) (400) | 240 |

With the engines that suit each router, the ratios are 1.13, 3.1 and 1.0, and their geometric mean is **1.5, against an aim of 2.** Peers ran only on the engines that had suited them before.

- **vllm-router held no step of the crowd,** where it had held 31 to 49. We did not keep the reasons, and the fault may be in our setting of it. With its earlier 40, the mean is 1.4.
- **Quillpath's median is a step below b52c623's in two rows:** 320 sessions against 400, and 99 requests/s against 114 on `batching`. The seeds differ, and the two did not run in turn. At 400 sessions it failed on the extra wait at p99, with 4.6 and 4.9 s, and both peers failed those seeds too. On `batching` it failed on cold prompts' waits.
- At 320 sessions, its first token took 418, 639 and 471 ms at p90, and Dynamo's 420, 728 and 504. **The aim of half the best peer's is missed.**

The sections below are of earlier releases.

## On identical batching engines

```sh
bench/run goodput --workers 8 --repeats 1 --seed 101 \
    --only steady/batching/bridged/100/114/128,steady/batching/dynamo-tuned/64/74/86
```

Each figure is the highest load at which these limits held, as the median of three new seeds. Quillpath runs through bridges, with no settings.

- Extra wait and refusals are within the limits of a [sustained rate](../../docs/load.md).
- 99% of the times between an answer's tokens are within 0.2 s, by the engines' own count.

These are not sustained rates. The limit on work left over is not applied, because on eight engines one cold prompt at the end
decides it, and 240 sessions or fewer do not fill the caches.

| Engines | Traffic | Quillpath | Best peer | Ratio |
|---|---|--:|---|--:|
| vLLM's defaults (`batching`) | Steady, requests/s | 114 | 74, Dynamo | 1.5 |
| | Flash crowd, requests/s | 85 | 40, vllm-router | 2.1 |
| | Agents' conversations, sessions | 400 | 160, SMG | 2.5 |
| | Geometric mean | | | **2.0** |
| With a prefill threshold (`chunked`) | Steady | 127 | 114, Dynamo | 1.1 |
| | Flash crowd | 99 | 23, each of Dynamo and vllm-router | 4.3 |
| | Agents' conversations | 400 | 320, each of Dynamo and SMG | 1.25 |
| | Geometric mean | | | **1.8** |
| Whichever suits each router best | Steady, flash crowd and conversations | | | 1.1, 2.5, 1.25 |
| | Geometric mean | | | **1.5** |

Seed by seed, the last mean is 1.35 to 1.7. **Most of it comes from the flash crowd, and the aim of 2 is missed.** With a prefill threshold, the lead on
steady traffic and on conversations is one step of about 12% and 25%, and a tie on some seeds, so it is not established.

Editor traffic ran for 60 s a step and the [recorded conversations](agents.md) for 300 s, on a shared 32-core AMD EPYC machine, with build b52c623.
The journal lists [every step that held or failed](../peers-runs.md). One seed of each on 378cf15 gave much the same. On `chunked` engines it held 128 requests/s of
steady traffic and missed 141, and held 113 in the crowd and 400 sessions. On `batching` it held 101 and missed 114, where cold prompts waited 3.02 s.

### What a perfect router would hold

These ceilings are for `chunked` engines and a router whose requests never queue, so none can be reached.

| Traffic | Ceiling | What sets it | Quillpath's share | Ceiling over the best peer |
|---|--:|---|--:|--:|
| Steady, requests/s | 180 | Engines that are always busy, at 43 ms a request | 70% | 1.6 |
| Flash crowd, requests/s | 140 | The same at its peak, which is 1.3 times its mean | 70% | 3.5 |
| Conversations, sessions | 510 | 1% of turns find their context evicted, and wait over 3 s | 80% | 1.6 |
| Geometric mean | | | | 2.1 |
| Conversations with a store | 1,090 | 10% of turns take over 0.5 s to load | 60% | 1.7 |

The first two come from [the engine's](#the-engine) costs for the requests of one seed, with steps of 0.2 s. Waits set in well before that: at 141 requests/s a hit
beside a cold prompt takes 0.36 s at the median, because it needs two and a half steps. The others come from `bench/goodput/ceiling.py`, which plays three seeds' traces through one
cache as large as all engines' memory.

### Against round robin

On uniform traffic no router can gain, and Quillpath is level. On four engines both kept the limits at the same steps, and no request
failed or was refused. This is one run with steps of 30 s on pinned cores of a shared machine, as in
`--workers 4 --duration 30 --only balanced/batching/round-robin/48/56/62`. The last row is from b52c623.

| Traffic (prompt, answer) | Engines | Requests/s | Extra wait at p90 / p99: round robin | Quillpath |
|---|---|--:|---|---|
| `prefill-heavy` (8,000, 16) | `batching` | 6.7 | 0.36 / 0.82 s | 0.30 / 0.52 s |
| | | 8.1 | 0.86 / 1.34 s | 0.72 / 1.33 s |
| | `chunked` | 6.7 | 0.72 / 1.24 s | 0.60 / 1.22 s |
| | | 8.1 | 1.29 / 1.60 s | 1.50 / 2.02 s |
| `balanced` (1,000, 200) | `batching` | 48 | 0.16 / 0.27 s | 0.16 / 0.25 s |
| | | 62 | 1.58 / 1.97 s | 1.18 / 3.01 s |
| `decode-heavy` (4,000 shared, 600) | `batching` | 58 | 0.34 / 0.59 s | 0.23 / 0.32 s |

Past the engines' capacity Quillpath refuses what would wait over ten seconds, where round robin lets it wait.

### The engine

`quillpath-stock batching` schedules as vLLM does: running requests first, one step planned ahead, 256 seats, 8,192 tokens a
step, eviction in order of use, and pre-emption. `chunked` has 2,048 tokens a step, and at most 1,024 for one prompt. Its constants
are a roofline, not measurements, for a dense model of 70 billion 8-bit weights on four H200s.

| Constant | From |
|---|---|
| 8 ms a step | Reading 70 GB at 70% of 19.2 TB/s, and 3 ms assumed for the rest |
| 19,300 tokens/s apart from attention | 140 GFLOP a token, at 34% of the peak |
| 0.97 ns for each token and each token before it | 2.6 MFLOP of attention in 80 layers of width 8,192, at the same speed |
| At least 12 ns a step for each token of context | 160 KiB of KV data a token, read at the speed of the weights |
| 200,000 blocks | The 2.8 million tokens that fit beside the weights, rounded up to a worker's memory |

Prefill therefore slows with the context. A cold prompt of 30,000 tokens takes 2 s, and at a context of 100,000 the pace is
6,700 tokens/s. Extra wait allows 15,000 tokens/s, so agents' long prompts would break its limit on an idle engine. The sessions
therefore ran on `batching-2x` and `chunked-2x`, which have twice the arithmetic and the same memory.

Live vLLM on a CPU has the same shape. A step took about 30 ms for one sequence or eight, a small request sent behind a
cold prompt waited for all of it, and prefill slowed from 2,000 tokens/s at 500 tokens to 1,100 at 4,000.

### The peers' settings

| Router | Settings |
|---|---|
| `dynamo-tuned` | Its selection service, fed events and token ids, behind a small proxy. Prefill scale 1,000, prediction for 5 s, overlap credit 2.5, or 1.1 over improved workers |
| `dynamo-eager` | The same with overlap credit 1.3 |
| Dynamo, credit 4 or 100 | `dynamo-tuned+kv_overlap_score_credit=4`, and likewise |
| `smg-tuned` | `cache_aware` on chat text, with a tree as large as the fleet's cache, threshold 0.8 and no spilling |
| SMG, threshold 0.3 | `smg-tuned+cache-threshold=0.3` |
| `vllm-router` | `kv_aware` with defaults, fed events and token ids |

Retries and circuit breakers are off. The settings were [chosen](../peers.md) on another seed, and a better one may exist.
Not tried: SMG fed events over gRPC, Dynamo's own frontend, queueing policies and session affinity, and vllm-router's scheduling
of whole programs. The traffic carries no session ids.

## On batching engines with a shared store

Here the `chunked-2x` engines move blocks at a stand-in's paces: 75,000 tokens/s to and from the store, and 150,000 between engines. Behind Quillpath they speak
[the plug-in's](../../docs/engine-blocks.md) protocol to real bridges. Behind a peer they use the same stores by themselves, as they would LMCache. Answers depend on the bytes that were loaded.

```sh
bench/run goodput --workers 8 --repeats 1 --traces FOLDER \
    --only TRACE/chunked-2x-store/bridged,TRACE/chunked-2x-store/dynamo-tuned+kv_overlap_score_credit=4
```

**Quillpath is level with the best peer.** It held 640 sessions on three seeds of three, and Dynamo on two. Both failed 800 on the two seeds on which that ran.
The store is what gains: without one, the same engines hold 320 to 400. Those runs are in [the journal](../peers-runs.md#with-a-shared-store). With 378cf15, both failed 720 sessions of a new seed:

| 720 sessions | Late turns (limit 10%) | Extra wait at p99 (limit 3 s) | Refused or timed out | Computed over never-seen tokens |
|---|--:|--:|--:|--:|
| Quillpath | 12.3% | 5.0 s | 0 | 1.10 |
| Dynamo, credit 4 | 12.8% | 5.8 s | 1 | 1.03 |

Most late turns are long contexts that their engine has evicted, and those come from the store at the same pace behind any router. The peers' settings were hardly tuned again for a
store, and vllm-router was not run. A bridge has room for a million tokens on their way, which for this model is 170 GB of the host's memory. Copies between that and the GPUs take no time, for either side.

## On Quillpath's own workers

Here the peers run over Quillpath's worker behind vLLM's interface, with a shared store. *Stock* workers take requests in order and write to the store
on eviction. *Improved* ones have Quillpath's order and write early, but do not copy from each other.

These are sustained requests/s on 24 workers, the medians of three seeds, each run on its own 8-core machine. They were measured for 674b11b, with vllm-router 0.1.17.

| | Steady | Flash crowd | Agents |
|---|---|---|---|
| **Quillpath, own workers** | **781** | **690** | **191** |
| Best peer, stock workers | 249 (Dynamo) | 214 (vllm-router) | 80 (Dynamo) |
| Best peer, improved workers (Dynamo) | 750 | 684 | 177 |

Over stock workers the geometric mean is 2.9 times the best peer, whose steps were about 12% apart. Over improved workers Dynamo
is near the ceiling too, so most of that gain is the worker's and not the router's.
