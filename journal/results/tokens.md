# Streamed chats

    bench/run tokens [--only CASE...] [--cores N...] [--beside NAME=PROGRAM]

## The whole table at 7f0a7c46

Three runs on a 32-core AMD EPYC virtual machine, without link-time optimisation. The rows for one and four cores ran two at a time, on separate halves of it.
Its host withheld 478, 5 and 2,164 CPU-seconds from the runs. No stream was broken, and no checked answer was wrong. Chats from real stand-ins were only counted.

| CPU-µs | Now | 92908b1b | Now, TLS | 92908b1b, TLS |
|---|---|---|---|---|
| `stand-ins-http2` | 1,395, 1,512, 1,380 | 2,708, 2,716, 2,630 | 1,554, 1,546, 1,659 | 2,884, 3,080, 2,792 |
| `stand-ins-http1` | 1,869, 1,664, 1,664 | 2,764, 2,478, 2,557 | 2,127, 2,004, 1,911 | 2,767, 3,300, 3,012 |
| `bridges-http2`, router | 1,537, 1,467, 1,504 | | 1,777, 1,661, 1,802 | |
| Its bridges | 2,259, 2,341, 2,377 | | 2,395, 2,261, 2,463 | |
| `smg`, over HTTP/1.1 | 7,186, 7,688, 7,910 | | | |
| Seen chat | 608, 664, 597 | 600, 613, 596 | 698, 645, 718 | 670, 698, 650 |
| The same with 1 KB, which is its floor | 440, 433, 436 | 459, 350, 384 | | |
| Turn, as Messages | 1,334, 1,580, 1,368 | 5,497, 5,520, 4,705 | 1,404, 1,512, 1,648 | 5,354, 5,592, 4,925 |
| Refusal | 157, 153, 157 | 433, 385, 396 | 256, 250, 254 | 539, 527, 518 |

Without TLS, first tokens from stand-ins took 2.2 to 2.5 ms at the median, against 2.5 to 3.0.

| | Three runs |
|---|---|
| Chats a second, `full` on one core, and `twice` | 931, 904, 885, and 861, 919, 794 |
| The same over HTTP/1.1 | 924, 862, 868, and 748, 781, 657 |
| `full` on sixteen cores | 9,330, 10,932, 2,798 |
| KB for an engine's stream, and with TLS | 178, 187, 186, and 196, 194, 194 |
| A store's writes, million blocks a second, light profile, and 92908b1b's | 3.79, 3.97, 2.40, and 2.50, 2.60, 1.76 |
| The same in the full profile | 2.37, 2.58, 1.89, and 1.99, 2.28, 1.66 |

So the store writes 1.52 and 1.14 times as fast, as the median of the runs' ratios. Winning back [all that it lost](../cost-of-fixes.md) would take 1.61 and 1.32.

At 6,000 chats a second through 2,400 workers, the second run refused 1,238 of 180,183, or 0.7%, with an extra wait of 1.08 s at p99. The other two did not end within the 150 s that we allowed, and gave no figures.

## 1,500 chats a second through 2,400 workers

The same two commits ran in turn on another such machine, with four routers and four stores. Each run had about 45,000 chats, and no answer was wrong. Costs count only where nothing was refused.

| | Now | 92908b1b |
|---|---|---|
| Refused | 0, 0, 0 | 11,332, 0, 0 |
| Extra wait at p99, s. The target is 0.02 | 0.158, 0.028, 0.019 | 7.23, 0.261, 0.241 |
| Routers' CPU-ms a chat | 3.91, 3.89, 3.87 | 6.25, 6.34, 6.39 |
| Workers' | 5.08, 5.01, 4.85 | 12.32, 8.85, 8.88 |
| Stores' | 0.39, 0.36, 0.33 | 0.90, 0.47, 0.49 |
| The largest router, GB | 1.46, 1.32, 1.24 | 2.01, 1.72, 1.72 |
| CPU-seconds that the host withheld | 141, 17, 25 | 1,285, 53, 36 |

## Earlier

Chats of 130 KB get 200 tokens at 50 a second. One run, at 400 chats a second on four cores of an idle AMD EPYC virtual machine, with `BENCH_PROFILE=quick`:

| CPU-µs a chat | Now | 92908b1b | First token p50, ms | Token's age p99, ms | KB a stream |
|---|--:|--:|--:|--:|--:|
| Stand-ins, HTTP/2 | 1,820 | 3,800 | 2.7 | 92 | 217 |
| Stand-ins, HTTP/1.1 | 2,300 | 3,610 | 3.1 | 92 | 285 |
| Mock engines, HTTP/2 | 1,860 | 4,770 | 16 | 138 | 242 |
| Their bridges | 3,790 | 6,590 | | | |
| SMG 1.13.0, HTTP/1.1 | 7,960 | | 16 | 11 | 181 |

Three runs on two shared cores gained less: the first three rows took 0.60, 0.81 and 0.57 of 92908b1b's CPU. In single runs there, TLS added at most 3%, and 2,400 workers 50%.

One full core answers 1,050 chats a second, and sixteen 11,700, [like sixteen separate routers](../many-cores.md).

## 640d3f7d and a2bd3a71, beside c50942ea

Chats of 130 KB get 200 tokens at 50 a second. Figures are CPU-µs a chat, as the median (range) of three runs in turn with c50942ea, on a 32-core AMD EPYC virtual machine.
Several of these benchmarks ran at once, each on cores of its own. No answer was wrong.

A figure counts only if a token's age is at most 110 ms at p99. In the first two tables it was 98 to 102 ms, and c50942ea's was 94 to 105.
Those tables are of release builds of 640d3f7d, plain and from `scripts/guided`, against c50942ea's release build.

### At the full rate for each worker

    bench/run chat-cost [--only CASE...] [--beside NAME=PROGRAM] [--together]

This runs a slice of the fleet: 60 stand-ins at 16.7 chats a second each, four routers of one thread, and memos in proportion.

| Routers' CPU | c50942ea | Plain | Ratio | Guided | Ratio | Target |
|---|--:|--:|--:|--:|--:|--:|
| HTTP/1.1 | 1,718 (1,671 to 1,747) | 1,421 (1,337 to 1,455) | 0.81 | 1,378 (1,351 to 1,392) | **0.79** | 0.7 |
| HTTP/2, each repository at one router | 1,447 (1,440 to 1,452) | 957 (897 to 1,027) | 0.66 | 942 (940 to 976) | **0.65** | 0.5 |

### In front of engines

    bench/run tokens [--only CASE...] [--cores N...] [--beside NAME=PROGRAM]

A router had four cores at 400 chats a second, and 24 mock engines. SMG 1.13.0 took 7,941 (7,435 to 8,197) over HTTP/1.1, and holds no token back. The target is 0.4 of that.

| | Router | Bridges | Both, over SMG's | KB a stream |
|---|--:|--:|--:|--:|
| HTTP/1.1, c50942ea | 1,728 | 2,032 | 0.47 (0.46 to 0.51) | 255 |
| Plain | 1,398 | 1,878 | 0.44 (0.41 to 0.46) | 249 |
| Guided | 1,455 | 1,987 | **0.43** (0.40 to 0.43) | 248 |
| HTTP/2, c50942ea | 1,495 | 2,109 | 0.45 (0.40 to 0.47) | 196 |
| Plain | 1,080 | 1,904 | 0.38 (0.36 to 0.39) | 182 |
| Guided | 1,094 | 2,057 | **0.40** (0.35 to 0.44) | 186 |

The rows for HTTP/2 ran beside SMG on other cores, and are divided by its median.

### The latest build, other formats and TLS

Neither build had link-time optimisation here. These are four runs, with both builds at once on cores of their own, and 250 chats a second on each router's one thread.
The host withheld CPU in the last two runs, which raised both builds' ages past 110 ms in most cases. The newer build is a2bd3a71's code, which took huge pages sooner than today's.

| Over HTTP/1.1 | c50942ea, first run | Newer, first run | Ratio in each run |
|---|--:|--:|---|
| Routers, in the slice of 60 stand-ins | 2,023 | 1,554 | 0.77, 0.78, 0.73, 0.70 |
| Router, Messages | 1,747 | 1,340 | 0.77, 0.72, 0.73, 0.77 |
| Router, Responses | 1,714 | 1,305 | 0.76, 0.81, 0.69, 0.77 |
| Router, chats over TLS | 1,870 | 1,488 | 0.80, 0.83, 0.80, 0.81 |
| Router, before mock engines | 1,706 | 1,329 | 0.78, 0.87, 0.79, 0.76 |
| Its bridges | 2,769 | 2,375 | 0.86, 0.97, 0.90, 0.91 |

Over HTTP/2 with affinity the ratio was 0.66 in three runs, with both routers on one core of a busy machine, at ages of 103 to 151 ms. Whole answers from stand-ins cost 57178b1a 1,090, against 2,580.

[The journal](../report-rounds.md) says where the rest goes. Sixteen cores scale [like sixteen separate routers](../many-cores.md).
