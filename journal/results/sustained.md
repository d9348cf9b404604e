# Sustained rate

    bench/run sustained --workload steady --rate 770 --no-search --seed 9511
    bench/run sustained --workload all --runs 3    # searches for each rate instead

## 0.3.0

This is a plain release build of c9637b69, on 24 light workers of 200,000 blocks, with 2 routers and 2 stores. The machine was a 32-core AMD EPYC virtual machine. No request failed, and no answer was wrong.

### Beside the first whole version

    bench/run sustained --no-search --rate 700,740,770,800,830 --seed SEED
    bench/run sustained --no-search --rate 160,200,240,280,330 --seed SEED --binary PROGRAM

Both versions met the same seed at the same time, with 0.3.0's `load`, on three and two cores of their own. [Other fleets](peers.md#030) kept the rest of the machine busy, and the host withheld 330, 496 and 251 CPU-seconds in about 400 s each.
Each step took a minute. Rates in brackets were not sustained, and we did not keep which limit they broke.

| Seed | 0.3.0, requests/s | Best share of the ceiling | 218da95 | Its share | Ratio |
|---|---|--:|---|--:|--:|
| 789725 | 699 743 776 (794) (827) | 96% | 157 199 (244) (280) (329) | 25% | 3.9 |
| 835995 | (706) 741 (775) 803 (824) | 95% | 162 201 240 (282) (329) | 31% | 3.3 |
| 56402 | 699 736 761 (800) (825) | 94% | 159 201 239 (274) (330) | 29% | 3.2 |

The medians are 776 and 239, which is 3.2 times. The old version's steps are 17 to 25% apart, so that may be a sixth too high. At those rates the extra wait at p90 was 72 to 86 ms, against 403 to 466.

### Each workload

These are the fixed rates of the next section, on the seeds 241834, 990121 and 988096, with eight clusters side by side on four cores each.

| Workload | Share of the ceiling, % | Minutes held of 3 | First token p50, ms | Extra wait p90, ms | Extra wait p99, ms |
|---|---|--:|---|---|---|
| steady | 95, 95, 95 | 3 | 26, 26, 25 | 78, 83, 73 | 447, 567, 416 |
| agents | 91, 89, 90 | 3 | 124, 119, 123 | 295, 251, 288 | 823, 668, 831 |
| long-answers | 91, 91, 92 | 3 | 32, 30, 31 | 66, 61, 68 | 451, 372, 435 |
| working-set | 108, 106, 107 | 3 | 78, 81, 63 | 427, 412, 406 | 2,018, 1,792, 1,951 |
| flash-crowd | 83, 87, 83 | 3 | 23, 23, 22 | 68, 72, 63 | 1,285, 906, 924 |
| invalidation | 82, 81, 81 | **1** | 20, 20, 20 | 40, 44, 46 | 548, 1,340, 1,008 |
| noisy-tenant | 73, 77, 73 | **1** | 21, 21, 20 | 53, 62, 55 | 719, 1,465, 1,271 |
| hot-prefix | 98, 98, 97 | 3 | 45, 43, 42 | 115, 109, 99 | 630, 589, 417 |

Cold prompts' extra wait at p90 broke its limit of 3 s in all four failures: 4.75 and 3.49 s in `invalidation`, and 3.70 and 3.28 s in `noisy-tenant`. The first of those also refused 19 requests, with 1.07% of the never-seen tokens. Nothing else was refused.
**`noisy-tenant` held all three minutes with e66e1b1.** Its seeds asked for a little less then, and the two did not run in turn, so we cannot say that the code is the cause.

## e66e1b1

Each cluster had 24 light workers of 200,000 blocks at speed 1, 2 routers and 2 stores. Eight clusters, one for each workload, ran side by side on a
32-core AMD EPYC virtual machine that ran nothing else. Both versions were built without link-time optimisation and with 16 codegen units.
This version (e66e1b1) and the last release (4998ff3) ran in turn, for one minute at a fixed rate on each of the seeds 9621 to 9623. These are not searches.
Every answer was checked, and none was wrong. [Sending load](../../docs/load.md) defines the workloads and measures.

| Workload | `--rate` | Requests/s, with bursts | Share of the ceiling | Minutes held of 3 | 4998ff3 held | Why this version missed |
|---|--:|--:|--:|--:|--:|---|
| steady | 770 | 765 to 772 | 92 to 97% | 2 | 2 | At 97%, 2.1% of the work was left over, against a limit of 2% |
| agents | 185 | 185 to 186 | 91 to 92% | 3 | 3 | |
| long-answers | 741 | 736 to 742 | 88 to 92% | 3 | 3 | |
| working-set | 154 | 155 | 105 to 107% | 2 | 2 | At 107%, 2.5% of the work was left over |
| flash-crowd | 645 | 734 to 744 | 82 to 86% | 3 | 1 | |
| invalidation | 612 | 609 to 614 | 79 to 82% | **1** | 3 | Cold prompts waited 3.03 and 3.08 s at p90, against a limit of 3 s |
| noisy-tenant | 470 | 520 to 526 | 71 to 72% | 3 | 3 | |
| hot-prefix | 790 | 785 to 791 | 97 to 99% | 3 | 1 | |

This version refused nothing. The busiest 5 s ask for 104 to 112% of the fleet's compute in `flash-crowd` and `noisy-tenant`, and for 116 to 142% in `invalidation`.
The ceiling of `working-set` is what the links could carry under LRU. The rate passes it because idle workers compute some of the missing blocks,
and [eviction is not LRU](agents.md).

Ranges span all three minutes, held or not. A percentile is endless when it falls on a request that got no answer.

| Workload | Version | First token p50, ms | Extra wait p90, ms | Extra wait p99, s | Worst tenant's first token p99, s | Tokens: fast / peer / store / computed, first seed |
|---|---|--:|--:|--:|--:|--:|
| steady | This | 25 to 28 | 61 to 76 | 0.40 to 0.60 | 2.1 to 2.8 | 29,723 / 331 / 16 / 449 |
| | 4998ff3 | 25 to 29 | 61 to 92 | 0.48 to 0.78 | 2.2 to 2.5 | 29,679 / 360 / 30 / 449 |
| agents | This | 108 to 116 | 333 to 439 | 1.03 to 1.47 | 2.8 to 3.4 | 55,331 / 1,712 / 57 / 1,762 |
| | 4998ff3 | 108 to 113 | 340 to 405 | 1.07 to 1.53 | 2.3 to 3.0 | 55,195 / 1,834 / 72 / 1,762 |
| long-answers | This | 25 to 26 | 49 to 57 | 0.36 to 0.55 | 1.8 to 1.9 | 29,536 / 348 / 21 / 449 |
| | 4998ff3 | 24 to 29 | 45 to 60 | 0.36 to 0.57 | 1.9 to 2.3 | 29,527 / 340 / 38 / 449 |
| working-set | This | 65 to 74 | 399 to 403 | 1.32 to 1.89 | 2.1 to 2.7 | 19,165 / 373 / 10,678 / 1,482 |
| | 4998ff3 | 62 to 74 | 401 to 406 | 1.74 to 2.37 | 2.4 | 19,107 / 298 / 10,839 / 1,454 |
| flash-crowd | This | 23 to 26 | 59 to 145 | 0.59 to 2.18 | 2.3 to 2.6 | 30,996 / 328 / 21 / 416 |
| | 4998ff3 | 24 to 119 | 71 to 2,493 | 0.71 to 4.50 | 2.2 to 5.4 | 30,721 / 563 / 55 / 421 |
| invalidation | This | 21 to 22 | 30 to 78 | 0.40 to 2.51 | 3.0 to 4.3 | 29,236 / 436 / 48 / 469 |
| | 4998ff3 | 20 to 23 | 30 to 98 | 0.40 to 2.15 | 2.5 to 4.5 | 29,178 / 475 / 65 / 471 |
| noisy-tenant | This | 21 to 22 | 41 to 50 | 0.72 to 1.10 | 2.8 to 3.0 | 29,456 / 392 / 12 / 502 |
| | 4998ff3 | 21 to 24 | 48 to 63 | 0.83 to 1.25 | 2.7 to 2.8 | 29,452 / 382 / 25 / 503 |
| hot-prefix | This | 44 to 46 | 98 to 128 | 0.37 to 0.82 | 0.5 to 0.9 | 37,009 / 471 / 11 / 448 |
| | 4998ff3 | 57 to 104 | 184 to 2,214 | 1.85 to endless | 1.9 to endless | 36,837 / 628 / 20 / 454 |

**In these ways this version is worse than 4998ff3:**

- Cold prompts wait a little longer in `invalidation`, which cost it two minutes.
- On `working-set` it computes 2 to 12% more and copies 25 to 87% more from peers. Its median first token is up to 9 ms later.
- The worst tenant's p99 was 0.4 to 0.8 s longer in two minutes of `agents` and one of `invalidation`.

## Other cases

These were measured at 674b11b, and not again. Each has three runs unless it says otherwise.

| Case | Flags | Result |
|---|---|---|
| 200 workers | `--workers 200 --routers 4 --stores 4 --rate 6200 --no-search` | Sustained, at 92% of the ceiling. First token 23 ms at p50 and 0.5 s at p99 |
| 16.7 requests/s a worker, as chat | `--rate 400 --no-search --load='--format chat'` | First token 12 to 13 ms at p50, and extra wait 74 to 104 ms at p99 |
| 16 routers against 1 | `--routers 16 --seed 5 6 7` | 789, 769 and 773 requests/s with either |
| 3 of 24 workers killed | `--rate 595 --no-search --kill 0.1` | No refusal, and no second outside the limits |
| Full profile, 7 workers | `--profile full --workers 7 --routers 1 --stores 1` | 82 to 93% of the ceiling. On so few workers, four cold prompts left over fail a minute |
| Mooncake's conversation trace, from cold, one run | `--trace FILE --workers 16 --rate 26 --no-search` | 82% of the ceiling. An ideal single queue that keeps the ten seconds [holds about 85%](../moving-jobs.md) |

[Agents' sessions](agents.md), [floods](../../docs/benchmarks/fairness.md) and [larger fleets](../../docs/benchmarks/scale.md) have their own pages.
