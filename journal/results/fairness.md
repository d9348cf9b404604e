# Fairness between tenants

    bench/run fairness                                 # 10 minutes, on 3 cores
    bench/run fairness --quick --only tiny,pinning
    bench/run fairness --program old/quillpath target/release/quillpath

Each trial starts a cluster of real processes: 2 routers, 1 store and light workers of 40,000 blocks. The clients
check every answer against their own model, and every wait against the ten seconds. With several programs, the trials
alternate between them. The exit code is 1 if the last one misses a target.

## 0.3.0, beside c50942ea

A plain release build of c9637b69 and a quick one of c50942ea ran the trials below with `--quick --jobs 12`, on a 32-core AMD EPYC virtual machine. The seeds were 241834, 990121 and 988096.
The host withheld 1,000, 269 and 403 CPU-seconds from the three rounds, of three to five minutes each. Cells give the quiet tenant's extra wait at p90/p99, in ms. It was never refused.

| Beside | 0.3.0 | c50942ea |
|---|---|---|
| Nothing | 16/90, 37/79, 12/55 | 17/90, 37/79, 11/54 |
| Long prompts, open | 24/136, 44/147, 20/94 | 21/85, 51/110, 22/111 |
| Closed | **273/1,716**, **55/662**, 21/92 | 25/147, 53/388, 16/94 |
| Huge prompts, open | 41/192, **55/1,830**, 44/169 | 22/87, **66/1,756**, 44/133 |
| Closed | 30/119, 48/107, 30/105 | 47/269, 57/181, 41/273 |
| Tiny prompts, open | **109/259**, **116/359**, 59/205 | 61/150, 82/272, 54/209 |
| Closed | **147/320**, **143/482**, **161/506** | **141/380**, **147/503**, **186/479** |
| Full seats, open | 32/93, 23/74, 52/99 | 29/72, 22/80, 54/111 |
| Closed | 29/88, 31/80, 46/93 | 34/94, 29/89, 66/127 |
| Long answers, open | 14/30, 12/20, 32/70 | 15/25, 11/18, 39/64 |
| Closed | 16/26, 11/18, 29/61 | 15/24, 12/26, 38/64 |
| Unread streams, open | 22/82, 21/78, 36/90 | 19/82, 16/75, 30/80 |
| Closed | 13/18, 13/36, 25/42 | 12/23, 12/28, 22/41 |

**0.3.0 missed 8 of 36 floods, and c50942ea 4.** The difference is in closed loops of long prompts and open ones of tiny prompts, on two seeds of three. It is not traced, and may be the machine's.
Both builds pinned 91% of the long answers that fit before their first refusal, evenly.

Through bridges, with 50 busy tenants, time allowed only the first two seeds. Every trial of either build missed a target. Cells give the p90 in ms, for both open loops and then both closed ones. Refusals are in brackets.

| Beside | 0.3.0 | c50942ea |
|---|---|---|
| Long prompts | 602, 827; 680, 783 | 491, 825; 298, 618 |
| Huge prompts | 677, 906; 3,623, 3,604 | 700, 4,038; 1,773, 1,914 |
| Tiny prompts | 291, 299; 339, 404 | 256, 309; 361, 612 |
| Full seats | 3,563 (1), endless (8); 4,079, 6,756 (2) | 3,395, 6,690 (1); 7,867 (5), 3,459 |
| Long answers | 737, 639; 667, 749 | 425, 661; 667, 612 |
| Unread streams | Endless (32 to 50) | Endless (32 to 37) |

The clients' checks of answers and deadlines found nothing in 0.3.0's trials. They found 8 breaches in c50942ea's through bridges, whose kinds we did not keep.

The sections below are older than [today's admission](../admission.md).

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
