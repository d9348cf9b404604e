# How a release is built

**The problem.** `cargo install` took 18 minutes, most of it on one core, because the release profile optimised the whole program as one unit. A trial had also shown that a profile-guided build saves a router a tenth of its CPU, but that build took 44 minutes and had been made only by hand.

The release profile now uses thin link-time optimisation, and `scripts/guided` makes the guided build. Its training is in bench/guided/train.py: chats over both versions of HTTP, whole answers, agents, Messages and Responses, on stand-ins and through a bridge.

**What failed.** Debian's `llvm-profdata` could not read the counts, which showed only after 13 minutes, so the script checks its version first. And the first training spent 100 s on each load's warm-up, until its workers were small and had test hooks.

## What the builds take, and gain

All four were made at once on 32 cores, beside a fifth, so each would be quicker alone. The routers' CPU is that of [a streamed chat](results/tokens.md), as the median (range) of three runs in turn.

| Build | Seconds | HTTP/1.1, µs | HTTP/2 with affinity, µs |
|---|--:|--:|--:|
| c50942ea, optimised as one unit | 783 | 1,718 (1,671 to 1,747) | 1,447 (1,440 to 1,452) |
| 640d3f7d, thin | 367 | 1,421 (1,337 to 1,455) | 957 (897 to 1,027) |
| Guided, without link-time optimisation, with its training | 818 | 1,378 (1,351 to 1,392) | 942 (940 to 976) |
| Guided and thin | Failed after 819 | | |

**The guided build's gain is within the noise:** 3% and 2% at the median, and none in front of engines, for the router or the bridge. The trial's tenth was against a build with the same link-time optimisation, and this one gives that up.
With both, the compiler ended with a segmentation fault although its profile was fresh. So a stale profile was not the cause of the earlier crash.

We did not build 640d3f7d as one unit, so what the quicker build costs a router is unmeasured.

For 0.3.0, `cargo install` took 163 and 203 s, and the static guided build 667. [Its gain](results/tokens.md#030-beside-c50942ea) was 0 to 12% over HTTP/1.1, and none elsewhere.
