# Giving other routers a fair chance

The figures are in [results/peers.md](results/peers.md), and their steps in [peers-runs.md](peers-runs.md). This is what went wrong on the
way to them. Nearly every mistake flattered us. Tuning used eight workers, steady traffic and steps of 20 s,
on a shared machine.

| What we saw | Cause | Change |
|---|---|---|
| vllm-router routed blindly | It drops a batch that has no `lora_name` field, with only a warning | Engines send the field, and every trial prints the peers' warnings |
| Dynamo found a gap every 5 s | Most likely its ZeroMQ heartbeats, for which the pure Rust library drops a peer | The stock engine uses libzmq, and the gaps went. It so left the product's workspace |
| Every Dynamo setting computed 5 times the never-seen tokens at 70/s | The selection service still counts active requests' blocks with `track_active_blocks` off. Its logged scores were near 30,000 | A prefill scale of 1,000 drowns that term |
| Hashing spilled at 4% load | 8 times a mean near zero is one request | An absolute slack |
| Dynamo over improved workers collapsed near 500/s | CPU on the shared machine, at about 5 ms a request. More threads in our proxy did not help | Measured on a quiet machine, where it held 707/s |
| A search that began at 80% of the ceiling would leave minutes of backlog | First-come engines never refuse | Searches climb from below |

## Settings tried

Tokens computed over never-seen tokens, and extra wait at p90, over stock workers at 70/s:

| Router | Setting | Computed | p90 |
|---|---|---|---|
| Dynamo | Defaults | 5.24 | 5.30 s |
| | Prefill scale 1,000, overlap credit 1 | 2.43 | 1.51 s |
| | Credit 1.25 | 1.44 | 0.12 s |
| | Credit 1.5 | 1.25 | 0.21 s |
| | Credit 2 | 1.05 | 0.05 s |
| | Credit 3 | 1.00 | 0.03 s |
| | No prefill tracking, a weight for each request | 8 to 9 | 16 s or more |
| SMG | A larger tree | 14.4 | 80 s |
| | Spill at 4 times the mean | 1.88 | 3.41 s |
| | No spilling | 1.01 | 0.02 s |
| vllm-router | Defaults | 2.47 | 0.49 s |

On first-come engines a spill is a 2 s recompute that blocks another engine, whose requests spill in turn.
So the best settings nearly never spill, and then every hit behind a cold prompt waits: that caps steady
traffic at about 30% of the ceiling.

Dynamo's best credit depends on the workload. Its score is clamped at zero, so a high credit makes all
holders of a repository tie, and an agent loses its conversation: 26/s at credit 2.5, 81/s at 1.3.

## What we expected and did not find

We expected to be clearly ahead of Dynamo even over our own kind of worker. Tuned, it reaches 86% of the
ceiling there. Most of our gain over stock fleets is the worker's order and the early store, not the score.
What routing and copying add is a shorter tail, no tuning, and a seventh of the CPU.

We also set the final runs' rates too low, from trials on the shared machine, so many are lower bounds.

## Finding the limits

Rerun with higher rates and a machine for each fleet, the lower bounds turned out to matter in both directions.

- Over improved workers we were ahead in all nine pairs of runs: by 3 to 7% on steady traffic, 5 to 11% on agents and 21% in a flash crowd.
  Tuned Dynamo reaches 91 to 94% of the ceiling on steady traffic, so there was no more to gain.
- Over stock workers the peers were better than we had published. vllm-router holds 220/s in a flash crowd, where 149 had been the highest
  rate tried, and Dynamo up to 302/s on steady traffic, not 217. The mean ratio fell from 3.4 to 2.9. A first-come fleet passes or fails a
  minute largely by chance, so the highest minute that held flatters it more than it does us.

## The final runs

Three more seeds at 24bbe79 gave 2.9 again. Over improved workers, a flash crowd tied in two of three pairs, where an earlier set had us 21% ahead
in all three. Steps were 10% apart, and both routers' limits lie near 690 to 760. I added a set with steps of 3% after seeing the ties, so both sets are
published.

Bridges over stock engines often fail their first minute, and then hold higher rates. The warm-up runs engines 50 times faster, and a bridge learns that
speed, so I suspect that first minute of bad estimates; I did not prove it. Once, on agents, the fleet never recovered as the rate rose, and refused 5 to 29%. The
same seed held 120/s when it began lower.

## The survey

One search for each router, with seed 11, chose the best peers. It ran on the same kind of machine shared
with other work (load average 30 to 110), which costs the routers that need much CPU most: tuned Dynamo
over improved workers found only 181 and 190 there, so that pair is left out. Some searches ended with a
wide gap below their lowest failure, which the last column shows. `computed` is tokens computed over
never-seen tokens.

```
Rates in requests/s; first token at p50 and p99, and extra wait at p99, in ms.
workload    workers  router        rate  ceil    p50    p99  extra computed  whole steps
agents      improved dynamo          41   21%    102   1167    677     1.00  (109) (104) (94) (77) (58) 41
agents      improved hashing        107   52%    143   2584   2137     1.01  (122) (115) 107
agents      improved round-robin      0    0%    519    519    399     1.00  (0) (0) (0) (0) (0) 0
agents      improved smg            119   57%    105   2529   2121     1.00  (124) 119 (126)
agents      improved smg-tuned      129   64%    113   2746   2179     1.00  (148) (143) 129
agents      improved vllm-router     98   47%    184   1407   1042     1.04  (129) (123) (111) 94 (104) 98
agents      own      baseline        88   43%    138   1753   1435     1.00  63 67 73 88 (125)
agents      stock    dynamo          25   12%    115   1983   1787     1.80  24 (25) 25
agents      stock    dynamo-eager    81   41%    184   1655   1384     1.32  (83) 79 81
agents      stock    dynamo-tuned    26   13%    137   1768   1508     1.79  24 25 26 (32)
agents      stock    hashing         61   30%    121   1765   1523     1.00  (86) (81) (74) 61
agents      stock    round-robin      0    0%    344    414    330     2.05  (0) (0) (0) (0) 0
agents      stock    smg           none                                      (14) (13) (12) (10) (7) (6), caches full
agents      stock    smg-tuned       76   38%    121   3276   2931     1.05  (81) 76 (79)
agents      stock    vllm-router     21   10%    125   1195    928     1.24  20 21 (25)
flash-crowd improved dynamo         354   39%     49   1525   1008     1.06  308 323 354 (429) (389) (377)
flash-crowd improved hashing        307   33%     46   2249   2153     1.06  296 (310) 307
flash-crowd improved round-robin    109   12%     69   1574   1244     1.27  96 100 109 (134)
flash-crowd improved smg            137   17%     38   1659   1028     1.10  98 103 116 137 (193)
flash-crowd improved smg-tuned       74    9%     17    938    584     1.00  53 55 60 74 (103)
flash-crowd improved vllm-router    122   14%     29   1169    365     1.20  (330) (315) (286) (238) (170) 122
flash-crowd own      baseline        78    9%     25   1424   1185     1.00  56 59 64 78 (110)
flash-crowd stock    dynamo          91    9%     21   1891   1833     2.48  66 69 76 91 (130)
flash-crowd stock    dynamo-eager    68    8%     24   1287    998     1.26  50 51 57 68 (97)
flash-crowd stock    dynamo-tuned    78    9%     19   1441   1211     1.02  56 59 64 78 (110)
flash-crowd stock    hashing         33    4%     15   1306    653     1.01  33 (35) 33
flash-crowd stock    round-robin      1    0%    270   2032   1998     3.33  (1) (1) 1
flash-crowd stock    smg              5    1%     15   2049   1964     3.18  5 (5) (5)
flash-crowd stock    smg-tuned       29    4%     15   1270    623     1.02  21 22 25 29 (41)
flash-crowd stock    vllm-router    115   14%     30   1756   1600     1.97  107 115 (128)
steady      improved dynamo         376   46%     47   2008   1585     1.04  376 (401) (387)
steady      improved hashing        396   47%     33   1167    758     1.02  346 362 396 (476)
steady      improved round-robin     91   12%    129   1425    846     1.01  91 (96) (93)
steady      improved smg            138   16%     38    461    389     1.00  131 138 (155)
steady      improved smg-tuned      138   16%     16    257    175     1.00  116 122 138 (163)
steady      improved vllm-router    318   39%     38    474    408     1.03  (418) (401) (362) 302 (335) 318
steady      own      baseline       248   31%     23   1708   1639     1.00  234 248 (272)
steady      stock    dynamo         102   12%     23   1274    285     1.41  (107) 102 (103)
steady      stock    dynamo-tuned   234   28%     24   1709   1610     1.04  234 (248) (241)
steady      stock    hashing        119   14%     15   1736   1566     1.02  (119) 112 119
steady      stock    round-robin     20    3%    235   1874   1820     3.35  (21) 20 20
steady      stock    smg             15    2%     19   1929   1919     3.82  (41) (37) (34) (30) (20) 15
steady      stock    smg-tuned      135   16%     15   2060   1909     1.01  (187) (180) (162) 135
steady      stock    vllm-router    152   19%     30   1788   1682     2.44  146 152 (170)
```

The same with eight workers:

```
Rates in requests/s; first token at p50 and p99, and extra wait at p99, in ms.
workload    workers  router        rate  ceil    p50    p99  extra computed  whole steps
agents      improved dynamo          23   31%    129   1116    881     1.01  (27) (26) 23
agents      improved dynamo-tuned    56   83%    147   2676   2121     1.02  56 56 (64)
agents      improved vllm-router     42   61%    148   1519    974     1.04  37 38 42 (52)
agents      own      quillpath       61   88%    103   1938   1125     1.00  59 61 (68) (64) (63)
flash-crowd improved dynamo         178   57%     42   2134   2044     1.08  152 161 178 (210)
flash-crowd improved dynamo-tuned   147   49%     35   1532    354     1.04  124 134 147 (177)
flash-crowd improved vllm-router    113   35%     44    796    426     1.10  (125) (122) 113
flash-crowd own      quillpath      205   65%     16    827    402     1.00  (213) 201 205
steady      improved dynamo         207   73%     54   2009   1536     1.05  200 (214) 207
steady      improved dynamo-tuned   224   83%     56   1785   1418     1.03  (227) 220 224
steady      improved vllm-router    158   56%     49    499    399     1.05  (179) (177) 158
steady      own      quillpath      243   87%     22    732    462     1.00  236 (252) 243
```

## On batching engines

vllm-router 0.2 at first computed 12 times the never-seen tokens, with no warning. It works out vLLM's block hashes itself, and
ignores an engine whose layout it cannot verify. The batching engine got `--portable-hashes`, group fields and a topic, and the
router a layout file, after which its own metrics showed hits.

We expected a prefill threshold to help every router alike. It nearly doubled Dynamo's steady rate and left ours where it was, since
slices already did that job. Our limit there is the cold prompts' own wait, so longer slices or none are the first thing to try.

The bridge has since stopped slicing on such engines, and is level with Dynamo or a step ahead.

## Bracketing every setting

The first headline, 1.5 times, rested on single runs in which Dynamo was never tried above 132 requests/s, and on sessions only at 480. The
engine's prefill also ran at one pace whatever the context. We gave it attention's cost, tuned the peers again on seed 1, and ran fixed
ladders on three new seeds.

With that cost, one seed's recorded conversations had an extra wait of 3.75 s at p99 by arithmetic alone, with every hit and no queue. Changing the
measure would have made runs incomparable, so sessions run on an engine with twice the arithmetic.

| Traffic, on `chunked` | Setting | Computed over never-seen tokens | Extra wait |
|---|---|--:|---|
| 320 sessions | Dynamo, credit 1.3 / 2.5 / 4 / 8 / 100 | 1.55 / 1.27 / 1.15 / 1.44 / 1.02 | p99 7.3 / 6.0 / 3.3 / 5.4 / 5.1 s |
| | SMG, threshold 0.8 / 0.5 / 0.3 | 1.23 / 1.13 / 1.07 | p99 9.2 / 8.7 / 8.9 s |
| | vllm-router | 3.69 | p99 11.5 s |
| Steady at 110 requests/s | Dynamo, credit 2.5 / 5 | 1.03 / 1.76 | p90 0.33 / 4.0 s |
| Flash crowd at 34 requests/s, for 30 s | Dynamo, credit 2.5 | 1.16 | p90 2.7 s |
| | With credit decay 1 | 3.54 | p90 2.5 s |
| | With a weight of 50,000 / 300,000 for each request | 2.79 / 5.09 | p90 3.7 / 4.2 s |

The old figures flattered us on sessions. We had published 2.5 and 1.3 times, against settings that were chosen for editor traffic. With
settings of their own, both Dynamo and SMG hold 320 sessions on `chunked` engines.

Holding is not monotonic. A run of sessions has 200 to 1,200 requests, so a handful of large prompts decides its p99, and a peer can fail at 80 sessions and
hold 320. In a flash crowd on `chunked` engines, the crowd's first prompt alone takes nearly the 3 s that p99 allows. Reporting the highest load that
held favours whoever is luckier, so the page lists every step. We failed the first step of that crowd on all three seeds. We suspect the rate that
bridges learn in the accelerated warm-up, and did not prove it.

## Is twice possible?

Hardly. A router whose requests never queued would hold 1.6 times the best peer on steady traffic, 3.5 times in a flash crowd and 1.6 times on sessions, which is 2.1 as a
geometric mean. Over a store it would hold 1.7 times. A mean of 2 would so need 97% of every ceiling, and we hold 70 to 80%.

A steady request costs an engine 23 ms for its new tokens, 12 ms as its share of cold prompts and 9 ms of decoding, by the engine's constants and the request log. For sessions,
`bench/goodput/ceiling.py` gives these shares of turns on seeds 201 to 203:

| Sessions | Over 3 s, without a store (limit 1%) | Over 0.5 s, with one (limit 10%) |
|--:|---|---|
| 400 | 0.1, 0.5, 0.5% | 0.8, 1.2, 1.0% |
| 480 | 0.7, 0.7, 0.7% | 1.2, 1.3, 1.3% |
| 560 | 1.5, 1.4, 1.0% | 2.9, 2.9, 1.9% |
| 800 | 3.4, 3.5, 3.7% | 5.2, 4.5, 5.4% |
| 960 | 5.2, 6.6, 5.0% | 6.6, 8.1, 6.3% |
| 1,120 | 8.8, 7.7, 8.9% | 10.7, 9.7, 10.7% |

That holds while engines evict in order of use and nobody knows when a session will return. [long-prompts.md](long-prompts.md) has what we tried for sessions.
