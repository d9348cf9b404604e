# Every run beside other routers

These are the steps behind the medians of [the page of results](results/peers.md).

## Batching engines

The editor traffic ran for 60 s a step, and the [recorded conversations](results/agents.md) for 300 s. Loads in brackets broke a limit.
Most runs shared a 32-core AMD EPYC machine with up to 38 other fleets, and its cores were 59 to 85% busy. Loads with a star, and all
sessions on `batching`, ran on ten cores of a shared machine that were 45 to 90% busy. The build was b52c623, without link-time optimisation.

| Steady, requests/s | Router | Seed 101 | Seed 102 | Seed 103 |
|---|---|---|---|---|
| `batching` | Quillpath | 86 100 114 (128) (144) | 86 100 114 (129) (146) | 86 101 110 128 (145) |
| | `dynamo-tuned` | 55 65 (73) 86 (98) | 55 65 73 (86) (101) | 55 67 74 (84) (99) |
| | `dynamo-eager` | 29 40 (53) 63 79 (92\*) (108\*) | 31 40 53 (63) (78) | 29 41 53 63 (74) |
| | `smg-tuned` | 24 35 (49) (62) (78) | 26 34 49 (61) (79) | 24 36 (49) (62) (76) |
| | `vllm-router` | 17 26 (36) (48) (61) | 19 (25) 36 (49) (61) | 18 27 (37) (49) (62) |
| `chunked` | Quillpath | 101 114 127 (143) (159) | 101 112 129 (143) (163) | 101 113 124 (142) (161) |
| | `dynamo-tuned` | 101 114 (127) (143) (159) | 101 112 129 (143) (163) | 101 (113) (124) (142) (161) |
| | `dynamo-eager` | 63 (81) (94) (114) (136) | (65) (81) (96) (114) (137) | (64) 82 (94) (114) (135) |
| | `smg-tuned` | 34 50 (65) 79 (100) | 36 50 (65) (79) (101) | 34 (51) (65) (78) (98) |
| | `vllm-router` | 25 40 56 71 (93) | (27) 40 56 70 (93) | 25 (41) 56 71 (88) |

| Flash crowd, requests/s | Router | Seed 101 | Seed 102 | Seed 103 |
|---|---|---|---|---|
| `batching` | Quillpath | 57 (72) 85 (100) (114) | 58 73 (83) (99) (114) | 57 72 85 (95) (115) |
| | `dynamo-tuned` | 16 25 31 (40) (48) | 17 23 31 (39) (49) | 16 23 32 (39) (49) |
| | `dynamo-eager` | 16 25 31 (40) (48) | 17 23 31 (39) (49) | 16 23 32 39 (49) |
| | `smg-tuned` | 9 15 24 (30) (40) | 10 16 24 31 (40) | 9 16 24 31 (40) |
| | `vllm-router` | 16 25 31 40 (48) | (17) 23 31 (39) (49) | 16 23 (32) 39 49 (59\*) (74\*) |
| `chunked` | Quillpath | (57) 72 85 (100) 114 (132\*) (148\*) | (58) 73 83 99 (114) | (57) 72 85 95 (115) |
| | `dynamo-tuned` | (16) 25 (31) (40) (48) | 17 (23) (31) (39) (49) | (16) 23 (32) (39) (49) |
| | `dynamo-eager` | 16 25 (31) (40) (48) | 17 23 (31) (39) (49) | (16) 23 (32) (39) (49) |
| | `smg-tuned` | (9) 15 24 (30) (40) | (10) (16) (24) (31) (40) | (9) (16) (24) (31) (40) |
| | `vllm-router` | 16 (25) 31 (40) (48) | (17) 23 (31) (39) (49) | (16) (23) (32) (39) (49) |

| Sessions | Router | Seed 101 | Seed 102 | Seed 103 |
|---|---|---|---|---|
| `batching` | Quillpath | 160 240 320 400 (480) | 160 240 320 400 480 | 160 240 320 (400) (480) |
| | Dynamo, credit 4 | (80) (160) (240) | 80 160 (240) | 80 (160) (240) |
| | Dynamo, credit 100 | (80) (160) (240) | 80 (160) (240) | 80 (160) (240) |
| | SMG, threshold 0.3 | (80) 160 (240) | 80 160 (240) | 80 (160) (240) |
| `chunked` | Quillpath | (160) 240 320 400 (480) | 160 240 320 400 (480) | 160 240 320 (400) (480) |
| | Dynamo, credit 4 | (80) 160 240 320 400\* (480\*) | 80 160 (240) 320 (400\*) (480\*) | 80 160 (240) 320 (400\*) (480\*) |
| | Dynamo, credit 100 | (80) 160 240 (320) 400\* (480\*) | 80 160 (240) 320 (400\*) (480\*) | 80 160 (240) 320 (400\*) (480\*) |
| | SMG, threshold 0.3 | (80) 160 (240) 320 (400\*) (480\*) | 80 160 240 320 (400\*) (480\*) | 80 160 (240) 320 (400\*) (480\*) |
| | `vllm-router` | (80) (160) | 80 (160) | (80) (160) |

Quillpath broke the limit on refusals at 160 sessions of seed 101. Its limit on seed 102 with `batching` was not found, which does not move the median.
On `batching` the peers were not tried above 240 sessions, where all failed, and on `chunked` they held 320 after failing 240. So 2.5 may be too high.

A later build, 9080c26, repeated three ladders of seed 101. On `chunked` it held 127 requests/s of steady traffic and 99 in the crowd. On `batching` it held
100 and missed 114, where cold prompts waited 3.12 s.

## With a shared store

| Sessions, and the share of late turns | Seed 201 | Seed 202 | Seed 203 |
|---|---|---|---|
| Quillpath | 640: 5.7%, (800: 13.7%) | 640: 8.3%, (800: 12.8%), (960: 18.4%) | 640: 8.2% |
| Dynamo, credit 4 | 400: 3.0%, (480\*: 4.5%), 640: 6.9%, (800: 13.6%) | (560: 12.8%), (640: 10.9%), (800: 14.4%), (960: 16.1%) | 640: 9.6% |
| Dynamo, credit 1.3 | 480: 5.8% | (800: 19.5%) | |
| Dynamo, credit 100 | (480\*: 4.2%) | | |
| SMG, threshold 0.3 | (480\*: 5.6%) | (800: 15.0%) | |

Loads in brackets broke a limit, and a star marks one at which that was not the 10% of late turns. Each ran once for 300 s, beside five or seven other fleets on six pinned
cores of a shared machine, which were overloaded during the warm-up. One of Quillpath's warm-up requests then failed, on seed 203. The peers' settings were hardly tuned again for a store, and vllm-router was not run.

## Through bridges over our own workers

These are eight workers, with the machines and seeds of the first section. The limit on work left over applies here, and an L marks a load that broke only that.

| Workers | Traffic | Router | Seed 101 | Seed 102 | Seed 103 |
|---|---|---|---|---|---|
| Stock | Steady | Quillpath | (80) 115 150 189 | (81) 114 152 190 | 80 115 145 188 |
| | | `dynamo-tuned` | 49 (71) (90) (113) | 50 71 (90) (115) | 50 (73L) 89 (115) |
| | Sessions\* | Quillpath | 320 400 (480L) | (320L) 400 480 | 320 (400L) (480) |
| | | SMG, threshold 0.3 | 160 (240) (320) (400) (480) | (160) (240) (320) (400) (480) | (160) (240) (320) (400) (480) |
| | | Dynamo, credit 4 | (320) (400) (480) | (320) (400) (480) | (320) (400) (480) |
| Improved | Steady | Quillpath | 175 204 (235) (259) | 177 (205L) (238) (264) | 177 202 (237) (263) |
| | | `dynamo-tuned` | 175 204 (235) (259) | 177 (205L) 238 264 | 177 202 (237) (263L) |
| | Sessions\* | Quillpath | 400 (480L) (560) | 400 480 (560) | (400L) (480) (560) |
| | | `smg-tuned` | 400 (480L) (560) | 400 480 (560) | (400L) 480 (560) |
| | | `dynamo-tuned` | 400 (480L) (560) | 400 480 (560) | (400) (480) (560) |

Over stock workers Quillpath is ahead, since slices let hits pass. Neither its limit on steady traffic nor the peers' on sessions was found, so no ratio is given.
Over improved workers it gains nothing: the medians are within a step of the peers'. Dynamo held more on one seed of steady traffic,
and SMG on one of sessions. All three failed 640 and 720 sessions.
