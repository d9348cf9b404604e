# Fairness between tenants

These runs are older than [today's admission](../admission.md). [The manual](../../docs/benchmarks/fairness.md) has newer ones.

    bench/run fairness                                 # 10 minutes, on 3 cores
    bench/run fairness --quick --only tiny,pinning
    bench/run fairness --program old/quillpath target/release/quillpath

Each trial starts a cluster of real processes: 2 routers, 1 store and light workers of 40,000 blocks. The clients
check every answer against their own model, and every wait against the ten seconds. With several programs, the trials
alternate between them. The exit code is 1 if the last one misses a target.

## A quiet tenant beside a flood

On 4 workers, the quiet tenant sends 20 requests a second, which takes a sixth of the fleet's compute. A trial lasts 40 s, or 18 s with `--quick`. Each request has one of
four known openings of 14,000 tokens and a fresh question of up to 840. For 3% there is also a new file of 2,048 tokens.
It must never be refused, and its extra wait must stay under 100 ms at p90 and 500 ms at p99. Extra wait is the time to the
first token, less the time to compute the never-seen tokens.

The other tenant starts at the same moment, sends only never-seen prompts, and ignores `Retry-After`.

| Flood | Prompt tokens | Answer | Open loop, times the fleet's pace | Closed loop, connections |
|---|---|---|---|---|
| Long prompts | 30,000 | 1 token | 4 | 32 |
| Huge prompts | 200,000 | 1 token | 4 | 12 |
| Tiny prompts | 50 | 1 token | 1.5 | 256 |
| Full seats | 100 | 400 tokens, at 50 tokens/s | 0.2 | 384 |
| Long answers | 16,000 | Endless, at 50 tokens/s | 2 | 320 |
| Unread streams | 2,000 | 131,072 tokens, decoded freely | 1 | 2,000 |

The last two run at `--speed 5`, so that memory fills early in the trial.

The ranges on this page span `--quick` runs of 18 s with `--seed` 41, 42 and 43, on a 32-core AMD EPYC virtual machine with up to 30 trials side by side.
The build had no link-time optimisation. **It was not exactly the product:** its scheduler lacked [five small rules](../seats.md#terms-that-seem-to-do-nothing) that the product has,
and differed in a few constants. Figures that miss a target are in bold.

| Beside, in either loop | Refused | p90, ms | p99, ms |
|---|--:|--:|--:|
| Nothing | 0 | 16 to 18 | 68 to 86 |
| Long prompts | 0 | 25 to 53 | 219 to 283 |
| Huge prompts | 0 | 31 to 54 | 202 to 325 |
| Tiny prompts | 0 | 42 to 58 | 248 to 322 |
| Full seats | 0 | 19 to 33 | 79 to 110 |
| Long answers | 0 | 12 to 13 | 21 to 69 |
| Unread streams | 0 | 15 to 21 | 68 to 78 |

## A long context beside many busy tenants

    bench/run fairness --quick --only open,closed --context 97000 --blocks 200000 --quiet-rate 0.6 --busy 5

The same twelve floods are divided between 1, 5 or 50 tenants. The quiet one sends 40 to 46 requests with a context of 97,000 tokens, so its p99 is its worst request.

| Busy tenants | Refused of 1,584 | Trials of 36 within the p90 target | Within both | Worst answered request, s |
|--:|--:|--:|--:|--:|
| 1 | 0 | 36 | **30** | 0.7 |
| 5 | 0 | 36 | **27** | 4.2 |
| 50 | **4** | **33** | **22** | 8.2 |

Most misses are one request of about 0.67 s beside long or huge prompts.

## Through bridges

    bench/run fairness --quick --bridged --workers 2 --quiet-rate 2 --head-start 6 --only open,closed --busy 50

Two batching engines have 32 seats each, and the flood starts 6 s before the quiet tenant, which sends 68 to 84 requests. **The target for waits is missed**, because an
engine cannot interrupt a step. The table spans 1, 5 and 50 busy tenants. One seed's run with 5 failed to start, probably because two engines drew one port.

| Beside | Trials with refusals, of 16 | p90, ms | Trials with a p90 over 1 s |
|---|--:|--:|--:|
| Long prompts | **1** | 132 to 4,547 | 2 |
| Huge prompts | 0 | 132 to 545 | 0 |
| Tiny prompts | 0 | 130 to 299 | 0 |
| Full seats | **1** | 122 to endless | 3 |
| Long answers | 0 | 322 to 3,360 | 1 |
| Unread streams | **16** | endless | 16 |

These engines show their seats only when they fill, so answers that never end can take them all. With `--seats 64 --bridge-flag=--engine-seats=64`, the quiet tenant's p90
beside full seats was 82 to 119 ms in 16 trials of 18, and at worst 2.6 s. Beside unread streams it was 99 to 959 ms, and one trial of 18 had refusals.

## Long answers on one prefix

Endless answers share a prefix of 30,000 tokens and have 4,800 of their own, so 8 workers can pin 1,016 of them. A fifth more
than that arrive, at 10% or 50% of the fleet's pace. The fleet must hold 90% of the 1,016 before its first refusal. At the end, the emptiest
worker must have at least 0.8 times as many answers as the fullest.

At both rates, the first refusal came at 91%, the fleet ended with 91% pinned, and the ratio of the emptiest worker to the fullest was 1.00.
