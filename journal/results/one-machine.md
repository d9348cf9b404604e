# Many workers on one machine

## 2,400 workers, with 0.3.0

    quillpath up --dir DIR --routers 4 --workers 2400 --stores 4 --blocks-per-worker 20000 \
        --profile light --decode-tokens-per-s 50 --store-blocks 50000000
    quillpath load --cluster DIR --workload long-answers --format chat --no-fill --rate 1500 --duration 30

Plain release builds of a5387c1a and c50942ea ran in turn on a 32-core AMD EPYC virtual machine, each with its own `load` in two shards, on the seeds 501286, 341172 and 628332.
Idle CPU was read for 5 s after the start, and busy CPU for 18 s of the step. The host withheld 38, 46 and 33 CPU-seconds from the three rounds.
Each run had about 44,850 chats. None was refused or failed, and no answer was wrong.

| | c50942ea, 4 routers | 0.3.0, 4 routers | 0.3.0, 24 routers |
|---|---|---|---|
| Ready, s | 9.9, 10.6, 10.2 | 6.2, 6.3, 5.9 | 9.6, 10.5, 10.2 |
| Idle cores, all nodes | 1.56, 1.82, 1.69 | 0.89, 0.90, 0.64 | 2.20, 2.28, 2.34 |
| Of which routers | 0.63, 0.73, 0.66 | 0.29, 0.27, 0.25 | 1.66, 1.64, 1.72 |
| Routers' CPU-ms a chat | 3.06, 3.16, 3.09 | 2.34, 2.50, 2.28 | 5.95, 5.16, 5.51 |
| Workers' | 3.21, 3.37, 3.35 | 2.69, 2.78, 2.63 | 3.54, 3.20, 3.37 |
| Stores' | 0.24, 0.24, 0.24 | 0.24, 0.26, 0.23 | 0.29, 0.24, 0.27 |
| Routers' CPU-s in the warm-up | 161, 173, 155 | 124, 120, 121 | 334, 276, 292 |
| Extra wait at p99, ms | 15, 14, 16 | 13, 14, 13 | 19, 19, 17 |
| A token's age at p99, ms | 94, 94, 93 | 99, 99, 99 | 100, 100, 100 |
| The largest router, GB | 1.13, 1.20, 1.19 | 1.18, 1.18, 1.21 | 0.49, 0.48, 0.48 |

With four routers, 0.3.0 takes 0.76 of c50942ea's CPU in routers, 0.83 in workers and 0.81 in all, as the median of the runs' ratios.

**24 routers take 1.86, 1.55 and 1.78 times the CPU of four, against a target of 1.3.** Workers take 1.15 to 1.32 times as much, and routers 2.1 to 2.5 times.
Idle work explains 0.9 of the routers' extra 3.2 ms. We did not profile the rest. Each of the 24 gets only 62 chats a second, so it probably shares few wake-ups between streams, and its memo sees less of each repository.

On a second such machine, the guided build of 5bdf4eea started 24 routers in 11.9, 10.6, 10.7, 10.5, 15.0, 12.7 and 11.0 s. **The eighth start was not ready within 60 s,** which ended the series, so ten of ten was not shown.
The host withheld 1,345 CPU-seconds in those 86 s, which is half of the machine. A store's links to routers kept ending as silent, and were dialled again. We did not see whether it would have recovered.

## 1,000 workers, with 674b11b

    bench/run one-machine

This starts 1,000 light workers, 4 routers and 4 stores with `quillpath up`, and lets them idle for 20 s. It then sends
1,000 requests a second for 20 s, whose 8,448-token prompts share prefixes.

The figures are of 674b11b, in one run on 6 cores of a shared 32-core AMD EPYC virtual machine.
The cluster was ready in 5.2 s, idled on 0.58 cores, and stopped in 0.6 s. All 20,000 answers were right.

| Role | Idle cores, together | MB each, at the start | MB each, after traffic | Most connections |
|---|--:|--:|--:|--:|
| Routers | 0.27 | 21 | 101 | 2,008 |
| Stores | 0.003 | 16 | 66 | 562 |
| Workers | 0.30 | 1.7 | 1.9 | 19 |

Memory is the proportional set size. Idle CPU goes to renewing leases, so it grows with workers times routers.

The benchmark also overfills one worker of 200,000 blocks, and makes it read them back from the store. Its resident memory peaked at 36 MB
in the light profile and 86 MB in the full one, within [its limit](../../docs/operations.md#sizing).

`bench/run fleet` [streams chats through 2,400 workers](../many-cores.md). On 32 cores, two runs at 6,000 a second refused 0 and 3.7%.
