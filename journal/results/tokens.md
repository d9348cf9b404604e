# Streamed chats

    bench/run tokens [--only CASE...] [--cores N...] [--beside NAME=PROGRAM]

## 0.3.0, beside c50942ea

    bench/run chat-cost --quick --only http1 affinity --seconds 8 --seed SEED --beside old=PROGRAM plain=PROGRAM
    bench/run tokens --quick --seconds 8 --only bridges-http1 smg bridges-http2 --beside old=PROGRAM plain=PROGRAM

Two fresh 32-core AMD EPYC virtual machines each made three runs, and every run timed the builds in turn. Nothing was refused, no stream broke, and no answer was wrong.

- c50942ea is its own release build, optimised as one unit. *Plain* is `cargo install --locked --path crates/quillpath`. *Guided* is the static binary that a release ships, from `RUSTFLAGS=-Ctarget-feature=+crt-static scripts/guided`.
- Machine A had a5387c1a, and ran one benchmark at a time. Its guided build failed, because we had put the right `llvm-profdata` last on the PATH. So the plain build ran twice in each run, which shows the noise: **one binary differed from itself by up to 7% before stand-ins, and 13% before engines.**
- Machine B had 5bdf4eea, which is 16 small fixes later. The two benchmarks ran at once, on 16 cores each.
- The hosts withheld under 4 CPU-seconds from each run, but 1,241 from B3. A figure counts only if a token's age was at most 110 ms at p99. Those in brackets were older, or lack a partner that counts. The others' ages were 94 to 104 ms.

| Routers before stand-ins, CPU-µs a chat | A1 | A2 | A3 | B1 | B2 | B3 | Over c50942ea |
|---|--:|--:|--:|--:|--:|--:|---|
| Seed | 135016 | 314004 | 858569 | 493855 | 974289 | 317879 | |
| HTTP/1.1, c50942ea | 1,941 | 1,761 | 1,799 | 1,938 | 1,886 | 2,278 | |
| Plain | 1,475, 1,432 | 1,464, 1,478 | 1,488, 1,420 | 1,438 | 1,387 | 1,789 | **0.79** (0.74 to 0.84) |
| Guided | | | | 1,324 | 1,217 | 1,797 | 0.68, 0.65, **0.79** |
| HTTP/2 with affinity, c50942ea | 1,552 | 1,559 | 1,585 | 1,482 | 1,388 | (2,398) | |
| Plain | 995, 989 | 1,038, 967 | 980, 1,051 | 990 | 954 | (1,426) | **0.65** (0.62 to 0.69) |
| Guided | | | | 969 | 1,108 | (1,273) | **0.65, 0.80** |

| A router + its bridges | A1 | A2 | A3 | B1 | B2 | B3 | Over SMG |
|---|--:|--:|--:|--:|--:|--:|---|
| SMG, HTTP/1.1 | 7,087 | 7,924 | 6,722 | 8,008 | 7,527 | (11,660) | |
| HTTP/1.1, c50942ea | 1,672 + 2,145 | 1,902 + 2,200 | 1,684 + 2,114 | 1,594 + 2,074 | 1,535 + 1,953 | (2,450 + 2,964) | 0.52 (0.46 to 0.57) |
| Plain | 1,375 + 1,965 | 1,552 + 2,096 | 1,308 + 1,897 | 1,377 + 1,957 | 1,378 + 1,966 | (3,050 + 3,702) | **0.47** (0.42 to 0.50) |
| Plain again | 1,368 + 1,968 | 1,540 + 2,160 | 1,375 + 1,993 | | | | |
| Guided | | | | 1,411 + 2,027 | 1,368 + 1,976 | (1,638 + 2,301) | **0.43, 0.44** |
| HTTP/2, c50942ea | 1,330 + 2,096 | 1,440 + 2,160 | 1,320 + 2,050 | 1,342 + 2,184 | 1,336 + 2,055 | (3,163 + 5,066) | 0.45 (0.44 to 0.50) |
| Plain | 945 + 1,917 | 1,030 + 2,101 | 923 + 1,954 | 1,023 + 2,133 | 938 + 2,009 | (1,206 + 2,398) | 0.40 (0.39 to 0.43) |
| Plain again | 882 + 1,867 | 1,166 + 2,209 | 873 + 1,860 | | | | |
| Guided | | | | 1,065 + 2,201 | 828 + 1,874 | (1,833 + 4,203) | **0.41**, 0.36 |

**The guided build's gain is not established.** It took 0.92, 0.88 and 1.00 of the plain build's CPU over HTTP/1.1, 0.98 and 1.16 over HTTP/2, and no less before engines. Its median meets the target of 0.7, but on one machine, where the plain build did better than on the other.

**First tokens through bridges are slower than c50942ea's.** In every run that counts they took 20 to 21 ms at the median and 32 to 35 at p99, against 14 to 15 and 26 to 30. SMG's took 13 to 14 and 23 to 26.
We suspect [the longer beat](../report-rounds.md#each-change-by-itself) for 2 or 3 ms of that, and have not traced it.

A stream took 245 to 261 KB over HTTP/1.1 and 182 to 198 over HTTP/2, as c50942ea's did.

| Build, from clean and with its crates fetched | A, seconds | B, seconds |
|---|--:|--:|
| `cargo install`, whose target is 360 | 163 | 203 |
| c50942ea | 636 | 654 |
| Guided, with its training | | 667 |

The builds ran side by side, so each would be quicker alone.

### What bounds each miss

This is arithmetic on [earlier profiles](../report-rounds.md#where-it-goes) and the figures above. No new profile was taken.

- **HTTP/1.1, at 0.7.** Writes in the kernel are 31% of the router, and only older tokens would make them fewer. The plain build would have to lose a sixth of all the rest, where no avoidable item is over 3%.
- **HTTP/2, at 0.5.** That is about 770 µs, against 990. Tokenising, parsing, routing and the path from link to outlet are 45%, and reports and the index 20%. Everything that we know of and [did not build](../report-rounds.md#not-built) comes to under 5%.
- **SMG, at 0.4.** The bridges are 59% of the sum, and fell only 5 to 10% since c50942ea. They read the events that an engine writes for each token, and the rest of their profile is flat. They alone take 0.27 of SMG's CPU, so the router would have to fall to about 1,000 µs.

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

### a2bd3a71, other formats and TLS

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
