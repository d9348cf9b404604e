# What the fixes cost

Each file in [bugs/](bugs/) says what its own fix adds. This page has their sum on a request's path. The fixes were not timed one by one.

## 54a5448 against 9bb35fe

The two ran in turn, three times each, alone on a 32-core AMD EPYC virtual machine. Both were built without link-time optimisation. Every run is shown, in order.

    bench/run api --quick --only PATTERN
    bench/run sustained --workload steady --rate 770 --no-search --seed 9621 --load='--duration 30'

| CPU | 9bb35fe | 54a5448 | Medians |
|---|---|---|--:|
| Router, a chat of 100 tokens, ms | 0.165, 0.182, 0.186 | 0.206, 0.184, 0.176 | +1% |
| Router, a chat of 36,000 tokens, ms | 0.404, 0.398, 0.442 | 0.570, 0.510, 0.492 | **+26%** |
| Router, 36,000 token ids, ms | 0.397, 0.368, 0.389 | 0.521, 0.471, 0.450 | **+21%** |
| Router, the same never seen, ms | 1.90, 1.78, 2.04 | 2.08, 1.77, 1.69 | -7% |
| Router, 200 tool calls as Messages, ms | 3.28, 2.71, 3.39 | 3.53, 2.79, 2.79 | -15% |
| Router, a token of 1,000 paced streams, µs | 21.7, 20.7, 23.6 | 28.0, 22.6, 22.3 | +4% |
| Worker, 36,000 token ids, ms | 0.545, 0.521, 0.519 | 0.624, 0.560, 0.562 | **+8%** |
| Worker, the same never seen, ms | 9.8, 9.5, 10.8 | 13.0, 11.0, 11.9 | **+22%** |
| Both commands, all processes, s | 227, 216, 236 | 247, 241, 244 | **+7%** |

Bold marks the rows whose ranges do not overlap. We did not profile them, so which fix costs a long hit its tenth of a millisecond is not known.

| 24 workers at 96% of their ceiling | 9bb35fe | 54a5448 |
|---|---|---|
| Refused, failed or wrong, of 23,030 | 0, 0, 0 | 0, 0, 0 |
| Extra wait at p90, ms | 73, 74, 70 | 74, 73, 72 |
| Extra wait at p99, s | 0.58, 0.53, 0.56 | 0.57, 0.56, 0.61 |

These steps of 30 s are too short to be called sustained.

## 2008475 against 9bb35fe

This build also has the fixes to what the second tests found. The method is the same, with the first command alone.

| CPU | 9bb35fe | 2008475 | Medians |
|---|---|---|--:|
| Router, a chat of 100 tokens, ms | 0.165, 0.190, 0.171 | 0.199, 0.191, 0.210 | **+16%** |
| Router, a chat of 36,000 tokens, ms | 0.409, 0.441, 0.439 | 0.583, 0.541, 0.565 | **+29%** |
| Router, 36,000 token ids, ms | 0.391, 0.373, 0.427 | 0.532, 0.533, 0.471 | **+36%** |
| Router, the same never seen, ms | 2.06, 1.84, 1.99 | 2.22, 2.25, 2.02 | +11% |
| Router, a token of 1,000 paced streams, µs | 24.8, 22.0, 21.6 | 27.3, 27.4, 25.8 | **+24%** |
| Worker, 36,000 token ids, ms | 0.529, 0.549, 0.584 | 0.549, 0.649, 0.564 | +3% |
| Worker, the same never seen, ms | 10.2, 10.1, 9.8 | 11.7, 12.8, 12.7 | **+26%** |

## b9ba563 against 9bb35fe

This build also has the changes to moves, claims on memory and the ledger. The method is the same, with the second command alone.

| 24 workers at 96% of their ceiling | 9bb35fe | b9ba563 |
|---|---|---|
| Extra wait at p90, ms | 69, 74, 72 | 70, 74, 71 |
| Extra wait at p99, s | 0.52, 0.59, 0.58 | 0.51, 0.61, 0.63 |
| CPU of all processes, s | 184, 180, 182 | 196, 200, 194 (**+7%**) |

Every step was within the limits.

## 635f740 against 9bb35fe

This build also checks a request's key before each attempt, and has the hybrid models' credit. The method is the same, with the first command alone.

| CPU | 9bb35fe | 635f740 | Medians |
|---|---|---|--:|
| Router, a chat of 100 tokens, ms | 0.174, 0.170, 0.162 | 0.211, 0.173, 0.178 | +5% |
| Router, a chat of 36,000 tokens, ms | 0.408, 0.381, 0.409 | 0.510, 0.468, 0.494 | **+21%** |
| Router, 36,000 token ids, ms | 0.373, 0.385, 0.350 | 0.485, 0.461, 0.478 | **+28%** |
| Router, the same never seen, ms | 1.84, 1.87, 1.65 | 1.81, 1.74, 1.82 | -2% |
| Router, a token of 1,000 paced streams, µs | 22.6, 20.6, 18.6 | 23.3, 20.8, 23.5 | +13% |
| Worker, 36,000 token ids, ms | 0.507, 0.542, 0.548 | 0.552, 0.543, 0.553 | +2% |
| Worker, the same never seen, ms | 10.1, 10.5, 9.3 | 11.3, 11.2, 12.1 | **+12%** |

## f3e83f2 against 9bb35fe

The method is the same, with the second command alone. Other scripts ran in the same command, so CPU was not comparable.

| 24 workers at 96% of their ceiling | 9bb35fe | f3e83f2 |
|---|---|---|
| Extra wait at p90, ms | 73, 74, 76 | 73, 76, 71 |
| Extra wait at p99, s | 0.53, 0.56, 0.61 | 0.56, 0.61, 0.58 |

## a39e31e against 9bb35fe

This build also tokenises long texts in another way, and has the stand-in's inner loop inlined again. The method is the same, with the first command alone.

| CPU | 9bb35fe | a39e31e | Medians |
|---|---|---|--:|
| Router, a chat of 100 tokens, ms | 0.165, 0.156, 0.160 | 0.188, 0.189, 0.183 | **+18%** |
| Router, a chat of 36,000 tokens, ms | 0.440, 0.404, 0.346 | 0.503, 0.488, 0.480 | **+21%** |
| Router, 36,000 token ids, ms | 0.412, 0.378, 0.354 | 0.493, 0.459, 0.460 | **+22%** |
| Router, the same never seen, ms | 1.95, 1.76, 1.70 | 1.93, 1.75, 1.78 | +1% |
| Router, a chat of 260,000 tokens never seen, ms | 14.4, 14.7, 13.0 | 13.4, 13.9, 14.4 | -3% |
| Router, 200 tool calls as Messages, ms | 3.03, 2.91, 2.87 | 3.18, 2.97, 3.50 | **+9%** |
| Router, a token of 1,000 paced streams, µs | 23.0, 20.0, 20.2 | 22.2, 21.9, 23.1 | +10% |
| Worker, 36,000 token ids, ms | 0.581, 0.522, 0.540 | 0.574, 0.530, 0.560 | +4% |
| Worker, the same never seen, ms | 12.8, 9.7, 9.6 | 8.6, 8.9, 9.4 | -8% |

## 97513f4 against 9bb35fe

The method is the same. These runs varied more than the ones above.

| Router's CPU | 9bb35fe | 97513f4 | Medians |
|---|---|---|--:|
| A chat of 100 tokens, ms | 0.184, 0.158, 0.185 | 0.218, 0.196, 0.189 | +7% |
| A chat of 36,000 tokens, ms | 0.540, 0.388, 0.530 | 0.685, 0.700, 0.480 | **+29%** |
| 200 tool calls as Messages, ms | 3.34, 2.95, 4.55 | 3.77, 4.85, 3.62 | +13% |
| A token of 1,000 paced streams, µs | 23.8, 29.3, 26.2 | 31.0, 23.4, 25.9 | -1% |

## 529663b against 9bb35fe

The method is the same. This build has the new way to follow holders, and looks for rival caches at each request.

| Router's CPU | 9bb35fe | 529663b | Medians |
|---|---|---|--:|
| A chat of 100 tokens, ms | 0.171, 0.165, 0.184 | 0.202, 0.188, 0.223 | **+18%** |
| A chat of 36,000 tokens, ms | 0.374, 0.392, 0.387 | 0.523, 0.512, 0.502 | **+32%** |
| 36,000 token ids, ms | 0.371, 0.346, 0.394 | 0.477, 0.460, 0.491 | **+29%** |
| The same never seen, ms | 1.76, 1.80, 1.92 | 1.73, 1.75, 1.76 | -3% |
| 200 tool calls as Messages, ms | 2.85, 2.87, 3.20 | 3.04, 3.19, 3.18 | +11% |
| A token of 1,000 paced streams, µs | 23.0, 19.0, 25.1 | 20.5, 23.7, 22.3 | -3% |

## 0662a57 against 9bb35fe

The method is the same. This is the last build that was timed.

| CPU | 9bb35fe | 0662a57 | Medians |
|---|---|---|--:|
| Router, a chat of 100 tokens, ms | 0.181, 0.178, 0.173 | 0.199, 0.195, 0.197 | **+11%** |
| Router, a chat of 36,000 tokens, ms | 0.431, 0.397, 0.391 | 0.537, 0.560, 0.578 | **+41%** |
| Router, 36,000 token ids, ms | 0.385, 0.386, 0.398 | 0.513, 0.532, 0.564 | **+38%** |
| Router, the same never seen, ms | 1.91, 1.83, 1.97 | 2.00, 1.88, 2.01 | +5% |
| Router, 200 tool calls as Messages, ms | 3.24, 2.78, 3.02 | 3.16, 3.30, 4.60 | +9% |
| Worker, 36,000 token ids, ms | 0.557, 0.548, 0.540 | 0.590, 0.611, 0.620 | **+11%** |
| Worker, the same never seen, ms | 10.9, 10.5, 10.9 | 9.7, 10.1, 9.7 | **-11%** |

## The store: 7e7d1f8 against 9bb35fe

The method is the same, with `bench/run store --quick`. This build writes an owner's tag with each run.

| | 9bb35fe | 7e7d1f8 | Medians |
|---|---|---|--:|
| Writing at full speed, light profile, million blocks/s | 4.13, 4.02, 3.74 | 2.48, 2.84, 2.28 | **-38%** |
| The same, full profile | 1.63, 2.41, 2.33 | 1.78, 1.90, 1.76 | -24% |
| CPU for that, light profile, µs a block | 0.32, 0.28, 0.31 | 0.46, 0.40, 0.51 | **+48%** |
| CPU while blocks are evicted out of order, light profile, µs a block | 0.46, 0.43, 0.41 | 0.51, 0.55, 0.65 | **+28%** |
| The same, full profile | 0.69, 0.66, 0.72 | 0.73, 0.84, 0.81 | **+17%** |
| Steady traffic, light profile, cores | 0.28, 0.28, 0.29 | 0.31, 0.29, 0.32 | +11% |
| A read of 30 chunks in that, p50, µs | 446, 472, 458 | 573, 462, 518 | +13% |
| The same at p99, full profile | 1,601, 1,518, 1,578 | 1,825, 3,160, 2,409 | **+53%** |
| Cold reads, light profile, million blocks/s | 2.47, 2.86, 2.67 | 2.98, 3.01, 2.82 | +12% |
| Disk, light profile, bytes a block | 132.6, 132.3, 132.0 | 133.2, 132.4, 133.3 | +1% |

We did not profile it, so how much of the cost is the tag's is not known.

## Not timed

Fixes also touched bridges, limits and the request log.

## The first fixes after 0.2.0

Streamed chats went through 2,400 stand-in workers and four routers on one 32-core machine, with no link-time optimisation. 41f27eb5 and 327b392a ran three times each, in turn. No request was refused, failed or wrong.

| | 41f27eb5 | 327b392a |
|---|---|---|
| At 1,500/s: routers' CPU-ms a chat | 3.51, 3.44, 3.40 | 3.49, 3.20, 3.72 |
| Workers' | 4.57, 4.24, 4.18 | 4.36, 3.94, 4.78 |
| Extra wait at p99, ms | 81, 16, 17 | 17, 14, 244 |
| At 4,500/s: routers' CPU-ms a chat | 2.36, 2.46, 2.47 | 2.50, 2.47, 2.54 |
| Workers' | 2.88, 2.91, 2.54 | 2.94, 2.89, 3.01 |
| Extra wait at p99, ms | 1,271, 416, 101 | 321, 181, 179 |

The medians of CPU are 1 to 3% higher, which is less than the runs differ among themselves. The host held the first run of 41f27eb5 up badly, and the last of 327b392a a little.
This has no bridges or cells, so their fixes are not timed. Nor are the few commits that followed.

## The second fixes after 0.2.0

The same comparison, of 41f27eb5 with a524a6ea. That has the last token sent at once again, and routers that exchange their traffic. The repairs that followed its independent tests were not timed.
No answer was wrong, and no request failed.

| | 41f27eb5 | a524a6ea |
|---|---|---|
| At 1,500/s: routers' CPU-ms a chat | 3.72, 3.39, 3.39 | 3.66, 3.54, 3.47 |
| Workers' | 4.80, 4.18, 4.08 | 4.67, 4.41, 4.33 |
| Extra wait at p99, ms | 37, 16, 15 | 22, 15, 16 |
| At 4,500/s: routers' CPU-ms a chat | 2.55, 2.46, 2.55 | 2.53, 2.48, 2.54 |
| Workers' | 3.27, 2.53, 3.08 | 2.86, 2.98, 2.69 |
| Extra wait at p99, ms | 1,869, 84, 558 | 243, 161, 180 |
| Refused at 4,500/s | 2,659, 0, 0 | none |

At 1,500/s the medians rose by 4% for routers and 6% for workers, which is within the spread of the runs. The host was short of CPU in the run that refused.

## The third fixes after 0.2.0

The same comparison, of 41f27eb5 with 6c33c7f8. No answer was wrong.

| | 41f27eb5 | 6c33c7f8 |
|---|---|---|
| At 1,500/s: routers' CPU-ms a chat | 3.86, 3.79, 3.59 | 3.98, 3.60, 3.60 |
| Workers' | 4.84, 4.60, 4.52 | 4.75, 4.19, 4.31 |
| Extra wait at p99, ms | 26, 18, 21 | 18, 17, 15 |
| At 4,500/s: routers' CPU-ms a chat | 2.63, 2.58, 2.52 | 2.61, 2.60, 2.52 |
| Workers' | 3.27, 3.05, 2.96 | 2.83, 2.71, 2.66 |
| Extra wait at p99, ms | 1,713, 323, 221 | 303, 166, 93 |
| Refused at 4,500/s | 2,178, 0, 0 | none |

No cost shows beyond the spread of the runs. The host was short of CPU in the run that refused.

## The last fixes after 0.2.0

The same comparison, of 41f27eb5 with 3532f975. No answer was wrong, and no request failed. The few commits that followed touch only engines' windows, cells, folders and the request log, and were not timed.

| | 41f27eb5 | 3532f975 |
|---|---|---|
| At 1,500/s: routers' CPU-ms a chat | 3.80, 3.76, 3.57 | 3.72, 3.57, 3.88 |
| Workers' | 4.90, 4.88, 4.41 | 4.79, 4.53, 4.94 |
| Extra wait at p99, ms | 65, 197, 16 | 227, 20, 33 |
| At 4,500/s: routers' CPU-ms a chat | 2.54, 2.54, 2.54 | 2.58, 2.56, 2.43 |
| Workers' | 3.20, 3.07, 2.93 | 3.22, 2.83, 3.02 |
| Extra wait at p99, ms | 1,383, 929, 554 | 933, 128, 877 |
| Refused at 4,500/s | 1,141, 0, 0 | none |

The medians of CPU differ by 2% at most, which is less than the runs differ among themselves. At 4,500/s the machine was nearly saturated. Bridges and cells have never been timed in this way.

## The repairs that followed

The same comparison, of 41f27eb5 with 9a6792b4. No answer was wrong, and no request failed or was refused.

| | 41f27eb5 | 9a6792b4 |
|---|---|---|
| At 1,500/s: routers' CPU-ms a chat | 3.71, 3.81, 3.42 | 3.70, 3.41, 3.71 |
| Workers' | 4.31, 4.94, 4.05 | 4.83, 4.38, 4.60 |
| Extra wait at p99, ms | 18, 242, 14 | 198, 20, 18 |
| At 4,500/s: routers' CPU-ms a chat | 2.46, 2.52, 2.49 | 2.51, 2.48, 2.45 |
| Workers' | 3.04, 3.05, 2.87 | 2.98, 3.07, 3.06 |
| Extra wait at p99, ms | 1,275, 1,000, 249 | 517, 356, 649 |

The workers' median at 1,500/s is 7% higher, which is within the spread of the runs. The other medians of CPU differ by under 1%.

## The first fixes after 0.3.0

Quick builds of 2cdc895f and fad7357a ran in turn on 32 cores, with 240 workers and 4,000 streamed chats a second. None was refused, failed or wrong.

| CPU-ms a chat | 2cdc895f | fad7357a |
|---|---|---|
| Routers | 1.71, 1.69, 1.82 | 1.82, 1.84, 1.82 |
| Workers | 1.82, 1.82, 1.91 | 1.93, 1.96, 1.94 |
| Stores | 0.25, 0.25, 0.26 | 0.26, 0.27, 0.26 |
| The generator | 0.83, 0.83, 0.88 | 0.88, 0.90, 0.88 |

The routers' median is 6% higher. So is every other role's, and the generator's code for requests did not change, so these runs cannot tell the fixes from the host. It is not traced. The later fixes of regressions were not timed, nor were bridges, overload or fairness.
