# Coding agents' sessions

An agent's context is about 97,000 tokens, and most of its turns add fewer than 1,000. A fleet that
serves agents therefore runs out of fast memory long before compute. This page measures
**sessions a worker**: the most concurrent conversations at which 300 s of traffic is
[sustained](../../docs/load.md#measures). The limit that binds is an extra wait of 0.5 s at p90, so a run
holds while at most 10% of its turns are *late*.

An earlier release held **184 sessions a worker**, which is a third of the ceiling. That figure and the simulator's date from commit e5893ce.
The sections from [The limit](#the-limit) to [Working sets](#working-sets-of-three-times-fast-memory) were last measured at 4998ff3.

## 0.3.0, at 184 sessions a worker

A plain release build of c9637b69 and a quick one of c50942ea replayed the same traces at the same time, by the method below. Each had three cores of a [busy machine](peers.md#030). Nothing was refused, failed or wrong.

| Seeds 789725, 835995 and 56402 | 0.3.0 | c50942ea |
|---|---|---|
| Extra wait at p90, ms. The limit is 500 | **518, 524, 544** | **505**, 493, **515** |
| Extra wait at p99, s | 1.56, 1.78, 1.75 | 1.67, 1.69, 1.76 |
| First token at p50, ms | 85, 82, 85 | 87, 82, 86 |

**So 0.3.0 sustained none of the three, and c50942ea one.** It was 3 to 6% later at p90 on every seed, and we have not found why. No lower load was run, so its limit is not known.

## Method

The traffic is 304 recorded Claude Code conversations from
[kv-cache-tester](https://github.com/callanjfox/kv-cache-tester) (Apache-2.0). Each session plays them one
after another at their own pace from a random point, and its last prompt before the start is its
warm-up. Conversations of one tenant are assumed to share equal tool definitions. The recordings are not
in this repository, so use the made-up sessions of the same shape to measure your own fleet:

```sh
bench/run sustained --sessions 170                    # searches from 170 sessions a worker
bench/run sustained --trace FILE --no-search          # replays a recording
```

Each cluster had 24 light workers of 200,000 blocks at speed 1, 2 routers, and 2 stores that held
every session. The build had no link-time optimisation. Each run at 184 sessions in the next section was alone on an 8-core virtual machine.
For the other sections, up to 15 clusters ran side by side on a 32-core AMD EPYC machine. Every fast tier was full at the start, and every answer was checked. No run of
sessions had a wrong answer, a failure or a refusal. The seeds were new, but the eviction policy's
constants were chosen on other seeds of the same conversations. On other conversations from the same source, 150 sessions
held and 170 did not.

## At 184 sessions a worker

The ranges span three seeds, and all three runs were sustained.

| Measure | Result |
|---|--:|
| Requests/s, and share of the ceiling | 34, 34% |
| First token at p50 | 77 to 80 ms |
| Extra wait at p90 | 470 to 480 ms |
| Extra wait at p99 | 1.37 s |
| The worst tenant's first token at p99 | 7.7 to 9.3 s |
| Mean tokens from fast memory, peers and relays, the store, and compute | 74,100 / 15,000 / 4,300 / 4,700 |

## The limit

The cells give the share of late turns, in bold where the run was sustained.

| Answers | Sessions | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|--:|
| At once | 176 | **9.2%** | **8.9%** | **9.2%** |
| | 184 | **10.0%** | **9.8%** | **9.7%** |
| | 192 | 11.0% | 10.2% | 10.9% |
| At 50 tokens/s | 176 | **9.1%** | **9.4%** | **8.9%** |
| | 184 | no result | **9.9%** | no result |
| At once, with 2 s of [notice](../../docs/api.md#notice-of-a-turn) | 240 | **3.1%** | **3.2%** | **3.5%** |

The two runs with no result were stopped after 11 minutes, before they had reported.

With notice, 240 sessions use 70 to 75% of what the links can carry, and no higher load was run on real
processes. The simulator holds 250 sessions, at 84%, and fails 270, where the links are full.

A fleet of 200 workers, with 4 routers and 6 stores, sustained 180 sessions a worker in its one run. 7.7% of its
turns were late, probably because a larger fleet shares more tool definitions and has more idle links.

## Waits by prompt size

These are the ranges over three seeds at 184 sessions. The first token took 5.6 to 6.1 s at p99, which is mostly the time to compute cold prompts.

| Prompt tokens, up to | Extra wait at p90, s | At p99, s |
|---|--:|--:|
| 32K | 0.17 to 0.18 | 0.37 to 0.65 |
| 64K | 0.40 | 0.45 to 0.54 |
| 96K | 0.44 | 0.94 to 1.00 |
| 128K | 0.63 to 0.68 | 1.52 to 1.67 |
| 160K | 0.94 to 1.00 | 1.98 to 2.08 |
| 256K | 1.33 to 1.63 | 2.35 to 2.47 |

Nearly all late turns belong to the largest contexts. A link carries at most 75,000 tokens in 0.5 s, so a longer context that has been evicted
is late on any worker.

## Losing workers

At 147 sessions a worker, which is 80% of the limit, 3 of the 24 workers were killed. Nothing was refused, and the run as
a whole was sustained with 8.3% of its turns late. This traffic cannot show the time to recover. Each second has only about 29 turns,
so three late ones are enough to break that second's limit at p90, and that happens by chance throughout a run.

## Working sets of three times fast memory

These are one search each, with `bench/run sustained --workload working-set returning`.

| Workload | Sustained | The links' ceiling with LRU | With perfect foresight |
|---|--:|--:|--:|
| `working-set` | 162/s | about 145/s | about 330/s |
| `returning` | 71/s | 71/s | about 107/s |

The last column is calculated. For `working-set` it applies Belady's optimal eviction to the repositories' popularities, and for `returning` it assumes that a third of the contexts stay in memory.
A rate can pass the LRU ceiling because idle workers compute some of the missing blocks, and because eviction is not LRU. At 162/s, `working-set`'s extra wait is 2.4 s at p99.
In the simulator, workers take about five minutes to learn `returning`'s pauses, and then read 30% less from the store.

## In the simulator

Each row is the mean of five new seeds on 24 workers.

```sh
quillpath-sim --trace FILE --store-multiple 32
quillpath-sim --workload working-set --rate 165 --seed 31
```

| Traffic | Late turns | Runs sustained, of 5 |
|---|--:|--:|
| Agents, 192 sessions a worker | 9.9% | 3 |
| Agents, 200 sessions | 10.6% | 0 |
| `working-set` at 165/s | 6.8% | 5 |
| `returning` at 77/s | 7.8% | 5 |

The extra wait at p99 is 1.6 s at 192 sessions, and 2.65 s on `working-set`.
Without relays, twice as many agents' turns are late. If idle workers do not compute part of a slow read, neither working set holds near these rates.

## Other routers

[Beside other routers](peers.md) compares these conversations on identical engines, with and without a shared store.
