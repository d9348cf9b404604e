# Faults under load

These are single runs with light workers and the default seed, built as a release without link-time optimisation. Each had 4 to 7 cores of a busy 32-core AMD EPYC machine.
**No answer was wrong, and credit ended within 2.6 s.** The two congested runs had breaches, all of the limits on [recovery and on the time to a refusal](../../docs/benchmarks/congestion.md).
In `--only fleet`, one prompt [missed two chunks as a store left](../bugs/hit_lost_as_store_exits.md), and one request was refused while there was room, beside a flood of long answers. The cause of neither is known.

| Run | Build | Requests | Seconds | Faults | Stalest credit | Longest wait | `client_lag_s` | Breaches |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `--only fleet` | 656a442 | 226,503 | 585 | 96 | 2.32 s | 9.39 s | 0.18 | **2** |
| `--bridged --only worker,router` | 656a442 | 93,860 | 324 | 49 | 2.41 s | 9.30 s | 0.14 | 0 |
| `--bridged --only fleet,light` | 656a442 | 133,811 | 520 | 41 | 2.56 s | 9.41 s | 0.24 | 0 |
| `--quick --routers 9 --load 0.5`, with the index divided | 3a6002e | 13,946 | 262 | 59 | 2.41 s | 9.39 s | 0.02 | 0 |
| `--congested 1.5 --load 0.76` | 656a442 | 123,740 | 326 | 15 | 2.38 s | 9.30 s | 0.02 | **4** |
| `--congested 1.25 --load 0.76 --sdk-retries` | 656a442 | 123,637 | 326 | 15 | 2.37 s | 9.30 s | 0.06 | **6** |
| Limit | | | | | 5 s | 10 s | | 0 |

The waits leave out a tenant that has a longer `max_wait_s`. `QUILLPATH_PARTITION_FROM_WORKERS=4` divides the index. At five times the sustained rate, the fleet answered 1.26 times that rate, or 1.43 through bridges, against a limit of 0.9.
Quiet tenants had over 99% answered. The groups `worker`, `store`, `router` and `light` with stand-ins, `--mixed`, `--tls --skew` and the faults that need `--only` have no long run on these builds.

## On two cores

The fivefold overload is the part of `--quick` that needs most CPU. With a debug build of 9bb35fe, on two cores of an AMD EPYC virtual machine that also ran a busy loop,
`--quick --only overload` held in six runs of six, and the client was at most 0.7 s late.

## Fuzzing

| Target | Reads | Must hold | Inputs in 4 minutes, at 656a442 |
|---|---|---|---|
| `frames` | Any bytes on a link | An error, or a message that survives a round trip | 6.3M |
| `reports` | Two nodes' events | The index keeps near its limit, and is empty once they leave | 1.8M |
| `worker` | Plans, and peers' and stores' messages | The answer equals a recompute | 0.17M |
| `store` | Heads from a disk, and then requests | The catalog keeps to its capacity, and can be emptied | 2.0M |
| `engine_events` | An engine's batches | The mirror credits what it lists | 3.8M |
| `bodies` | Requests of two tenants, in every format | The memo changes no token, key or error | 0.02M |

None failed, on shared cores, with overflow checks and debug assertions on and no sanitiser. CI runs no fuzzer.

For 0.2.0, each ran for three minutes on one core of a busy machine. `frames` now reads cells' messages, bulk requests and greetings too, and began from the recorded frames. The six above took 6.2M, 2.1M, 0.15M, 1.6M, 3.5M and 0.02M inputs, and none failed. `bodies` manages only a hundred a second, so it says least. These are new:

| Target | Must hold | Inputs | Found |
|---|---|---|---|
| `moved_streams` | An event that skips the parser passes as if it had not, and any trail can be continued without a panic | 0.6M | |
| `tickets` | A ticket fits just its own prompt and weights, and no error shows it | 2.8M | |
| `tenants` | A slip revokes nothing, and a command changes only its entry | 2.3M | Commands refused a valid file in which a list opened a line |
| `usage` | Line ends change no sum | 0.3M | |
| `traces` | An error, or requests in order at any rate | 2.8M | |
| `engine_lists` | An entry reads the same once `up` has passed it on | 2.2M, in two minutes | `http://a[::1]` was taken for the host `a[`. `//v1` left a slash in each path |

All three are fixed, and the counts are from after that. `tenants` had passed its first 0.5M inputs. `moved_streams` does not check that a continuation is the right one.

### For 0.3.0

Those six targets, and the wider `frames`, had left the tree with 2987039a and never returned. They are back. `tenants` no longer checks that a slip revokes nothing, since that reader is now private, and a ticket no longer names its weights.

Each ran on one core of a busy machine, from its seeds alone, with the crates of 5850f79a. None failed.

| Target | Seconds | Inputs |
|---|--:|--:|
| `frames`, before it was widened | 300 | 32.3M |
| `frames`, from that run's corpus | 180 | 12.9M |
| `reports` | 300 | 4.6M |
| `worker` | 300 | 0.48M |
| `store` | 300 | 3.9M |
| `engine_events` | 300 | 6.2M |
| `bodies` | 300 | 0.04M |
| `moved_streams` | 180 | 1.2M |
| `tickets` | 180 | 2.9M |
| `tenants` | 180 | 4.5M |
| `usage` | 180 | 0.36M |
| `traces` | 180 | 2.4M |
| `engine_lists` | 180 | 1.6M |

The lints compile only the first eight targets, so the last four can rot unseen.
