# The allocator

One binary serves as a router, whose CPU is the scarce thing, and as a worker, of which a thousand share
a machine and whose memory has a limit: twice its blocks' bytes plus 20 MB. So the allocator was measured
in both roles. Commit 4f3cd2c has jemalloc and mimalloc as Cargo features.

The machine was a shared 32-core AMD EPYC VM, with huge pages on `madvise`. The variants ran side by
side, so compare across a row, not with other pages. Each figure is from one run.

| | glibc | jemalloc | mimalloc | mimalloc, no huge pages |
|---|---|---|---|---|
| Router CPU, token ids, µs a request | 1,149 | 1,195 | **1,075** | 1,172 |
| Router CPU, chat | 1,462 | 1,496 | **1,347** | 1,421 |
| Router peak memory, chat, MB | **121** | 135 | 197 | 134 |
| Worker CPU, token ids, µs a request | 1,537 | 1,573 | **1,439** | 1,524 |
| Idle worker, MB | **1.3** | 1.8 | 9.6 | 1.9 |
| Full light worker, peak MB (limit 45.6) | **34.3** | 35.6 | 46.9 | 37.3 |

The CPU rows are 3,898 steady requests at 130 a second through one router and 16 workers, and include
the idle cost of so low a rate. The memory rows are from `bench/run one-machine`.

mimalloc is 6 to 8% cheaper than glibc, and breaks the worker's limit. The last column shows that huge
pages are most of both effects. They also made a thousand idle workers cost 9.6 GB, against 1.3.

**Chosen:** mimalloc, with huge pages switched off at the top of `main` and on again for the roles that
use every core. Workers then measured 1.9 MB idle and 37.0 MB full. They give up the 6%, which does not
lower any rate, since their paces are ceilings that CPU does not set in the light profile, and hashing
takes nearly all of it in the full one.

**Wrong guesses.** We expected glibc to fragment under a worker's churn, and jemalloc to be the safe choice
for servers. glibc was the smallest in every run, and jemalloc the slowest: it returned memory eagerly, and
took 3 to 4 page faults a request where the others took almost none. A first round, before routers remembered
prompts, put glibc and mimalloc within 2% of each other, because tokenising and hashing hid the difference.

**Later:** routers gave up huge pages too. The first touch of one stalled a thread for up to 14 ms, and that
was one cause of their latency tail (latency.md). It cost them about 3% of their CPU, not the 5 to 9% above.
Stores followed, to keep their memory predictable (store-deletion.md).
